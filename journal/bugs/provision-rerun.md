# A rerun of `provision` did not complete an interrupted run

**Found by** an independent test of interrupted operator commands.

**Symptom.** After a kill before the final sync, the rerun exited with 0, and a power loss then emptied all 50
identity files. After a full disk, no run said "Pump changed".

**Cause.** The rerun found the files in the page cache, wrote none and so synced none. The change of pump was
saved before it was reported, so the rerun saw no difference.

**Fix.** Every run syncs the output file system. The authority file keeps the ids whose change is not
reported yet, until a run has printed them.

**Tests.** `test_rerun_syncs_the_files_of_an_interrupted_run` and
`test_rerun_reports_the_change_of_pump_of_a_failed_run` in `tests/blackbox/authority/test_authority_repetition.py`.
