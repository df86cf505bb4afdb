# A merged export decoded some rows with an outdated codec

**Found by** a tester.

**Symptom.** After a restore and a corrected scale, `export -d 1 1.replaced-TIME` had 10, 100 and 10 in one column, and the API 10 three times.

**Cause.** Each directory with a `codecs.json` used its own, although another directory of the pump had a newer one.

**Fix.** One file decodes all readings of a pump's site: that of the newest device, outside a replaced directory. Each other file that differs gets a warning.

**Cost.** Nothing orders a plain copy and its original, because a copy renews modification times. The first one given counts.

**Tests.** `test_merged_export_uses_no_outdated_file_of_a_pump`.
