# A flipped bit changed a program, a run or an auxiliary row unnoticed

**Found by** the review of the [row checksums](../row-checksums.md).

**How it showed.** One bit could resume a paused program, change a duration or a valve's id, or hide an operator's close from a run.

**Cause.** `programs.db`, `valve_events`, `heard_devices`, `borrowed_ids` and `assignment_table` had no checksums.

**Fix.** Each of their rows has one. A dozen statements update parts of the rows of `programs.db`, so temporary triggers write its checksums. They keep a wrong one, because an update
must not turn damage into data. A damaged program does not start, a damaged run sends nothing, and both raise `program_failed`. A damaged timetable is planned again. `restore` takes a damaged
program from the backup, and `backup` verifies the four tables.

**Cost.** 5 bytes a row, and 8 triggers at each open of `programs.db`. The scheduler checks the table of programs twice a second.

**Test.** `ProgramDamageTest`, and `BitFlipTest.AuxiliaryTablesGiveNoValueThatWasNotWritten`.

## What remains

A row's checksum cannot show that the row has vanished, as after a flipped bit in its page's cell count. That needs a chain or a count for each table, as the inbox has; it was not built.
A damaged header can also make a row of the three older tables look like one of schema 6, which has no checksum.
`cancel_requests`, the clock's runs and spans, and the records of pruning and of a lost disk have no checksum.
`test_vanished_command_is_noticed` is the expected failure.
