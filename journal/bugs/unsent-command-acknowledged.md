# A restored pump acknowledged an open that was never sent

**Found by** an independent test of the valves. A backup held a queued open, which a close later cancelled.
After the restore it was `acknowledged`, and `opening` for good.

**Cause.** A controller's status gave only its position, and the pump took every earlier id as stored.

**Fix.** Each inbox mark stores where its stream last skipped to, and the status carries it. Earlier commands
fail. A failed valve command waits for its report, and becomes `unknown` once the controller states that it
has none left.

**Cost.** Up to 32 bytes in a checkpoint. After a restore, commands before a skipped one fail even if they
were stored.

**Other approaches.** Sending cancelled commands as tombstones would avoid skips, but puts them in the inbox
that clients read.

**Test.** `tests/pump/valve_state_test.cpp`: `RestoredPumpDoesNotAcknowledgeASkippedOpen`.
