# Lost readings had no gap, or too small a count

**Found by** independent tests of the pumps and of the connectors. A pump with an empty disk reported no gap if
the controller's log began inside a loan. A refill that ended with the loss of the controller's disk left none either.

**Cause.** The pump inferred a gap from a skip and one flag, which described only the message before the skip.
It kept no record of what a refill still had to bring.

**Fix.** The controller's ledger outlives the messages. Each audit names the pump's ranges and where the log
begins in them. The pump keeps the sequence numbers that it has stored, counted or been promised, for each
controller disk, and counts each missing one once.

**Cost.** Up to three more sets of ranges in a controller's row. Without moves, a gap appears up to a minute
after the session opens.

**Still open.** If the pump and the controller each lose their disk or are revoked, with no [session in between](earlier-disk-without-gap.md),
every unrevoked node has the state that it would have if those readings had never been sent. So no count is possible.
An independent test of the core showed the case of a revocation. `LossOfBothDisksIsExpectedToLeaveNoGap` and
`RestoreAfterAControllersRevocationIsExpectedToLeaveNoGap` expect the failure.

**Test.** `tests/transport/holder_test.cpp`: `GapCountsOnlyOwnReadingsIfTheLogBeginsInsideALoan`,
`RefillThatALostControllerDiskInterruptsLeavesAGap`, `GapOfAReplacementDiskIsCountedFromItsFirstMessage`,
`FormerPumpCountsItsEvictedReadings`.

A review suspected that a controller's backup from before a loan raises a false gap.
`BackupFromBeforeALoanRaisesNoGap` failed before this fix, and passes with it.
