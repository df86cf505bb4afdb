# A reader during a restore's first start made a later crash close the open valves

**Found by** two independent tests of the storage fixes. With two `export` loops, the next start counted as another restore.

**Cause.** The daemon recognizes a backup by its header, which a checkpoint changes. A reader can prevent that checkpoint, and it was
not repeated before the log had 1,000 frames.

**Failed attempt.** One checkpoint at the start handled only readers that were between two queries.

**Fix.** Each commit repeats the checkpoint until it has succeeded once.

**Cost.** One checkpoint attempt for each commit while such a reader runs.

**Test.** `test_reader_during_a_restore_does_not_make_the_next_start_one` in `tests/blackbox/daemon/test_replaced_database.py`.
