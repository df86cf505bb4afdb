# A command stays `unknown` although its report arrives

**Found by** an independent test of the core. A loan and its return passed while the controller was paused, and it then reported to the same pump. It is open.

**Cause.** A move makes each command without an outcome `unknown`, and a final state never changes.

**Proof that it cannot be fixed.** Three rules apply: a move ends each command of the pump, a final state [never changes](final-valve-state-changes.md), and no command is `unknown` while its report
can still arrive. Take two histories in which the controller stores a command and falls silent, and is then moved. In one it is dead. In the other it is paused, and resumes after a return.
The pump receives the same in both until the resumption, which can be arbitrarily late. In the first it must end the command at some time, and without a report only `unknown` is true. It does the same
in the second, if the pause is longer. Waiting for another pump's word or for a timeout only changes the length of that pause. Discarding the late report would hide the case and tell the operator less.

`unknown` is not false, and the valve's position is right after the next contact.

**Test.** The expected failure `KnownIssueReportAfterALoanAndItsReturnLeavesTheStateUnknown`.

**Resolved** ([compare-and-set](../valve-compare-and-set.md)). `unknown` stays final, and the late report sets `late_outcome`. Test: `OpenThatAMoveHasLeftUnknownGetsALateOutcome`.
