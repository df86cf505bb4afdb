# A lender's open runs after the borrower's close if no node in range knows of the loan

**Found by** an independent test of the valve fixes. It is open.

**How it showed.** A cut-off lender, which lacked the move order, restarted and accepted an open. The borrower's later close was `applied`. The controller then
lost its disk and met only nodes without the order. The open ran.

**Cause.** The close and the order were on the lost disk, and on nodes out of range. The lender and the controller see the same files and frames
as if there had been no loan, when the open is valid.

**No attempt has been made.** The only rule that covers it withdraws every queued open when its controller returns with another disk, which also drops the valid ones.

**Test.** The expected failure `KnownIssueLendersOpenRunsIfNoNodeInRangeKnowsOfTheLoan`.

**Resolved** ([compare-and-set](../valve-compare-and-set.md)). Every boot of a controller now cancels the opens that were accepted before it. Tests: V2 in `ValveFaultTest`, and `LendersOpenDoesNotRunAfterTheControllerHasForgottenTheLoan`.
