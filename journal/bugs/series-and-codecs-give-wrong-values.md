# Series and codecs give wrong values

**Found by** an independent test.

**How it shows.**
- `/series` has 29 of 60 readings that arrived after the period, and `sampled` is false.
- `/series` and `/latest` list a standby's copies unasked. After a move to that standby, the series has each reading twice.
- A codec whose block name is spelt without its accents is ignored, and the next one gives 313 % instead of 31.3 %.
- A merged export decodes every pump's readings with the first directory's codecs.
- 1.5 m with `scale` 100 is `150 m`. Of two fields with one `lpp`, the second is empty.
- The `f32` 12345678 is rounded to 7 digits before `add`. 27315 x 0.01 - 273.15 is `5.68e-14`.

**Cause.** `value_query.cpp` samples by receive time before it filters by send time, and excludes only valve reports. `codec_set.cpp` compares block names
without the site list. `payload_codec.cpp` inherits a unit while decoding, takes the first matching field, and rounds too early and relative to the result.

**Fix.** A series selects with the predicate of `/readings`, and [then samples](../series-sampling.md). A codec file is resolved against the site list with the code of a block command,
and a field that can never match is an error. Units are fixed at that time. A merged export decodes with the file of each reading's pump. A float is widened to its shortest
decimal, and a value is rounded to 14 digits of its larger operand.

Three leads were real too: a sensor that alternates between payloads lost one from a sampled chart, a field named `site` repeated a CSV column's name, and an export without a site list gave a
block's readings the default codec. An LPP field with only `add` keeps its type's unit, because a calibration is its usual purpose.

**Cost.** A file with an unknown block or an unused codec, which 0.4.0 took, now raises `codecs_unusable`, and [stays in use](site-list-change-disables-codecs.md). A series of up to a day reads three times the rows.

**Test.** `test_values.py` and `codec_test.cpp`.
