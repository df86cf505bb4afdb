# A command stayed `stored` for good

**Found by** an independent check of recorded histories. Its report went to another pump after a move, or was
lost when the controller was restored.

**Cause.** A move failed only queued commands, and another disk was recognized only by a lower or skipped
sequence number.

**Fix.** A move or a revocation gives every command a final state. After each new session or boot, a pump with
an unresolved command asks for the controller's statement, which comes once all reports are delivered.

**Cost.** 1 byte in a controller's status, or 13 while its valve is open. After a pump's restart, one exchange
for each open valve.

**Test.** `tests/pump/valve_state_test.cpp`: the two `StoredCommandBecomesUnknown` tests.
