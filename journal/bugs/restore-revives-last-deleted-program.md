# A restore brought back programs that were all deleted

**Found by** an independent test.

**How it showed.** After a lost disk, the operator restored a backup, deleted its only program, and restored a later backup. The program was back, and would have watered.

**Cause.** An empty `programs.db` proved a deletion only by a run, or by a boot that it shared with the backup's end. `restore` did not look at the table `deletions` for this.

**Fix.** A recorded deletion is proof too.

**Test.** `test_deletion_of_every_program_outlasts_a_later_backup`.
