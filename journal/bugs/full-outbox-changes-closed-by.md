# With a full outbox, a restart changed `closed_by`

**Found by** an independent test of the core. An opening ran its duration while the controller was cut off with
a full outbox. After a restart, it was reported as ended by that restart.

**Cause.** How an opening had ended was only in memory until the outbox took the report.

**Fix.** If the outbox refuses the report, the valve record stores it. The next open clears it first.

**Cost.** Two more checkpoints for such an opening.

**Test.** `tests/pump/valve_state_test.cpp`: `EndOfAnOpeningSurvivesARestartWithAFullOutbox`.
