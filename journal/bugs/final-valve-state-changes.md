# Final command states changed

**Found by** an independent test of the valves, and an independent check of recorded histories. `unknown`
became `applied` during a refill and after a missed loan. A restored controller rewrote `closed_by`.

**Cause.** Any report overwrote any outcome. A skip in the sequence numbers of readings was taken as proof
that reports were lost.

**Fix.** `advance_outcome()` defines the transitions. Reports count as lost only when the controller states
that it has none left.

**Cost.** A report that arrives just after a move no longer corrects `unknown`.

**Other approaches.** Freezing final states exposed a test that relied on overwriting: a malformed command was
queued as a close, confirmed, and then corrected to `refused`.

**Test.** `tests/pump/valve_state_test.cpp`: `StoredOpenIsNotUnknownWhileARefillDelaysItsReport`,
`RestoredControllerDoesNotChangeHowAnOpeningEnded`, `FinalStateAndEndOfAnOpeningNeverChange`.
