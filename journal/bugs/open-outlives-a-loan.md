# An open ran after another pump's close was confirmed

**Found by** the seeded valve fault test, and an independent test of the core.

**How it showed.** A pump that was cut off kept an open through a loan and its return, and delivered it after the borrower's close.
A borrower that had never heard the controller kept one from the end of one loan to the start of the next.

**Cause.** Only a move that the pump could attribute to the controller ended its commands.

**Fix.** A pump that has missed a table withdraws its opens. A borrower remembers with which command stream each loan began, and
withdraws the earlier opens once the controller's report names a lender whose loan has ended before.

**Wrong guess.** The first fix keyed the second loan by the lender alone. A seed lent the pump first, and then the single controller.

**Cost.** A missed table also cancels the opens for controllers that it may have moved. So does the first table that a new or empty pump learns,
even if that loan ended long ago: the pump cannot tell this from a loan that followed the open, and `cancelled` is true. With a `sites.json`, this spares
the pump's own controllers that no recorded table has moved.

**Tests.** `PumpThatMissedAnAssignmentWithdrawsItsOpens` and `OpenOfAnEndedAssignmentDoesNotRunInTheNextOne`.

**Twin.** An independent test of these fixes held an open in a paused station through a loan, the borrower's close and the return. The daemon now refuses an open
that has waited a second or more across any new table, even one that did not move its controller (`test_open_that_waited_during_a_loan_is_superseded`).
