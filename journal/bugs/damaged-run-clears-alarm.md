# A flipped bit in a finished run cleared its alarm, and hid the run

**Found by** a tester who reviewed the [checksums of the programs](damaged-program-runs.md), which had caused it.

**How it showed.** A run had ended `incomplete`. After one flipped bit in its row, the station had neither `program_incomplete` nor `program_failed`, and `program runs` printed only "No runs."

**Cause.** `RunFailureMonitor` cached the damaged run as one without a failure. Each tick of the scheduler opens a new connection, so only the first tick met the damage. The listing dropped the run.

**Fix.** The monitor caches no run that it could not read, so `program_failed` stays. The listing has a `warning`, which the command line and the console show.

**Left.** The scheduler reads only a program's latest finished run. The alarm therefore ends with the next finished run, as `program_incomplete` does, and only the listing reports an older damaged one.

**Cost.** The listing checks the table of programs, which has at most 100 rows.

**Test.** `test_damaged_finished_run_keeps_an_alarm_and_is_reported`.
