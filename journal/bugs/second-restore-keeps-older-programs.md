# A restore of a later backup kept the programs of an earlier one

**Found by** an independent test.

**How it showed.** The operator restored an old backup by mistake, and then the latest. The program kept its old start and lost its pause.

**Cause.** `restore` preferred any readable previous `programs.db`.

**Fix.** Each program records when it was last set, paused or resumed, as a time that grows even if the clock steps back. `restore` takes a program from the backup if that time is later, and names it. One revision for the whole file was rejected: it would undo a pause that was made between the two restores.

**Cost.** A column in schema 2 of `programs.db`. **Still open:** a deletion has no time, so a program that only one side has follows the previous directory, as do all programs if 0.4.0 made the backup.

**Test.** `test_later_change_of_a_program_wins_in_either_order`.
