# A borrower's commands stayed queued after the loan

**Found by** the seeded valve fault test, and the simulator's random moves.

**Cause.** The pump looked for a return only while it had no record of the controller. But an audit session, a session whose
report was lost and a handshake that ended just after the order each leave a record. A pump that had missed the loan
also forgot that at a restart.

**Fix.** The pump looks for a return until it knows the pump in the controller's identity, and applies the moves when it learns
that. Only a request carries a close before then, so no command is `stored` without it. After a start, each controller with a queued command may have been borrowed.

**Tests.** `ValveFaultTest`, and `BorrowerThatMissedTheLoanFailsItsCommandsAfterARestart`.
