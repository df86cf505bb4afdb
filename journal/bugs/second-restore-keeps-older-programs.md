# A restore of a later backup kept the programs of an earlier one

**Found by** an independent test.

**How it showed.** The operator restored an old backup by mistake, and then the latest. The program kept its old start and lost its pause.

**Cause.** `restore` preferred any readable previous `programs.db`.

**Fix.** Each program records when it was last set, paused or resumed, as a time that grows even if the clock steps back. `restore` takes a program from the backup if that time is later, and names it. One revision for the whole file was rejected: it would undo a pause that was made between the two restores.

A deletion keeps its time in the table `deletions`, so the last change of each name wins in any order of restores. A program that only the backup has is added only if both files have one id: after a lost disk, the operator may have set it again under another name, and it would water twice.

**Cost.** A column and a table in schema 2 of `programs.db`. A backup of 0.4.0 has no times of changes, so the previous programs stay, and `restore` says so.

**Tests.** `test_later_change_of_a_program_wins_in_either_order`, `test_later_deletion_and_addition_win_in_any_order`, `test_program_that_is_set_after_its_deletion_stays`.
