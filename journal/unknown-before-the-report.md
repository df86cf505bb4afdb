# A command stays `unknown` although its report arrives

**Found by** an independent test of the core. A loan and its return passed while the controller was paused, and it then reported to the same pump. It is open.

**Cause.** A move makes each command without an outcome `unknown`, and a final state never changes.

**Why it stays.** At the move, the pump cannot know that a return will come before the controller delivers its report. Waiting until another pump
reports the controller would leave the command `stored` for as long as the controller is dead or the pumps are apart, although a move must end it. A timeout only moves
the trigger to a longer pause. Correcting `unknown` later is the [bug that was fixed before](final-valve-state-changes.md). `unknown` is not false, and the valve's position is right after the next contact.

**Test.** The expected failure `KnownIssueReportAfterALoanAndItsReturnLeavesTheStateUnknown`.
