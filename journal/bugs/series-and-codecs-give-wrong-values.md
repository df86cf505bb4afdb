# Series and codecs give wrong values

**Open.** No fix has been tried. The causes are from reading.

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

**Fix to try.** Filter by send time and kind, then sample once. Resolve blocks and units when the file is loaded. Decode with the file of the controller's pump.
Use the shortest text that round-trips a float.

**Test.** Expected failures for the delayed readings, the block name, the unit and the float, in `test_known_issues_values.py`.
