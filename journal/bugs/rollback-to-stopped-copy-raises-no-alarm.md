# A rollback to the end of a boot raised no alarm

**Found by** an independent test.

**How it showed.** A controller returned to a copy of its stopped directory, and lost 10 readings in silence.

**Cause.** Any number of runs could continue one end.

**Fix.** Each end can be continued once, and one run can begin the history. A restart that seems to end over 30 s before it begins no longer counts as short.

**Cost.** One more index probe for each recent range.

**Test.** `OnlyOneRunContinuesAnEnd`, `StepBackAcrossARestartNeitherRaisesNorHidesAnAlarm`, `RollbackToTheEndOfABootIsAGap`.
