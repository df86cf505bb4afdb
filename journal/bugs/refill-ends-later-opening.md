# The refill of a restored pump ended an opening from after the restore

**Found by** an independent test on real processes: a pump returned from a copy after a failover, and up to 8 of its first 8 opens were `applied` and then closed by the fail-safe within 0.4 s.

**Cause.** A controller closes its valve if the pump has lost a message that it acknowledged during the opening, because that disk may have held a close. The test for this was "the pump is refilling, and has
acknowledged anything since the open". A restored pump takes the backlog first and its older losses afterwards, which met both conditions.

**Fix.** The controller compares the end of the refilled range with the first message that was unacknowledged at the open.

**Wrong guess.** That the open ran in the copy's old session, before the handshake showed another disk generation. A restored pump uses no old session.

**Test.** `FailoverTest.RefillOfEarlierReadingsDoesNotEndAnOpeningFromAfterTheRestore`.
