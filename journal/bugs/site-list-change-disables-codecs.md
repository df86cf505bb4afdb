# A change of the site list disabled every codec

**Found by** an independent test of the [fix of the codecs](series-and-codecs-give-wrong-values.md), which had caused it.

**How it showed.** The last site of a trial block joined another block. `export` then exited with 2, and after the station's next restart no reading of any block had values.
A codec that an earlier one shadowed had the same effect, also in an unchanged file of 0.4.0. Without a site list, `codecs_unusable` kept the message of a syntax error after that was corrected.

**Cause.** An unknown block and an unused codec were errors of the whole file, although both depend on the site list, and the last valid file is only in RAM.
The alarm counted as not evaluated while blocks were unresolved.

**Fix.** Both are a warning of the `CodecSet`, as is a missing site list. The warning raises the alarm, and the other codecs apply. An unknown block may have been renamed, so a later codec that selects all
does not get the controllers of blocks that the file does not name. Keeping their previous codec in a running station was rejected: the export and a restarted station would give other values.

**Cost.** After a rename, that block's readings have a `decode_error` until the file is corrected, and so do those of other blocks that relied on the codec for all.

**Tests.** `test_codec_that_loses_its_controllers_disables_no_other`, `test_renamed_block_raises_an_alarm_and_gets_no_other_codec`, `test_alarm_of_a_corrected_file_names_the_missing_site_list`.
