# A simulation's summary showed the end of the run as a lockout

**Found by** an independent reading of the reports.

**How it showed.** "lockout after 120.00 s" where no answer had come, and a "floor" above the measured time.

**Cause.** `lockout_s` counts the end of the run, and nothing said so. `floor_s` assumes a signature check before each hop, which the mesh no longer waits for.

**Fix.** The report has `has_lockout_answer`, and the summary says "no lockout answer in 120.00 s". It no longer prints the floor.

**Test.** `test_lockout_time.py`.
