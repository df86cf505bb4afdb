# A step of a standby's clock dropped its close

**Found by** a tester, on real processes.

**How it showed.** A close waited at a standby whose clock was then corrected by over 24 hours. The close became `unknown`, and the valve stayed open. A step of 3 minutes made the standby refuse closes until the next contact.

**Cause.** The age of the close and the silence of the guest were on the wall clock.

**Fix.** Both are on the boot clock. A close of an earlier boot counts from the daemon's start.

**Cost.** A standby that restarts can deliver a close later than 24 hours after its acceptance.

**Test.** `FailoverTest.Standby*AStepOfItsClock`
