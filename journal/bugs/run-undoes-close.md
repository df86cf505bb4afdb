# A program opens a valve after a close

**Found by** an independent test.

**How it showed.** A later step opened a valve after a cancel, a close under a slow clock, an unstored close, another pump's close before a restart of the controller, or a fail-safe.

**Cause.** The run read commands by wall time, and learned of other pumps only from reports.

**Fix.** The controller counts movements durably, and the pump stores events on the boot clock: [the design](../run-proof.md). A pump that finds a loss withdraws the run's opens.

**Cost.** 12 bytes in each valve status.

**Test.** `ProgramFaultTest`, `ProgramProofTest`, `test_cancel_and_close_under_a_slow_clock_are_not_undone`
