# A new command cleared `overdue`

**Found by** an independent test of the valves. An overdue valve stopped being so when a close was queued that
could not arrive either.

**Cause.** Only the newest command was examined.

**Fix.** Every command back to the last confirmed one counts.

**Cost.** None.

**Test.** `tests/pump/valve_state_test.cpp`: `LaterCommandDoesNotClearOverdue`.
