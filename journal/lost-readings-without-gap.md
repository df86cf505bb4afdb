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

**If both ends lose their disk or are revoked,** with no [session in between](earlier-disk-without-gap.md), no count is possible. That was taken
for a proof that no fix exists, but the pump can usually tell that it cannot know. It now stores a gap without a count, which raises `readings_lost`.
Each copy of a controller's disk records the pumps that have sent it their orphan ranges. A pump learns of its own loss from its host, or from any
controller that has such a record and that it does not know. Tests: `tests/transport/uncounted_gap_test.cpp`, `tests/blackbox/test_uncounted_gaps.py`.

**Wrong guesses.** Acknowledged messages in the holder ledger are no substitute for that record: every idle controller would raise the alarm.
The first version missed a disk that is replaced during a loan, which random histories showed. Such a disk now also contacts its provisioned pump.
An independent test of the fix showed false alarms for a revocation that precedes a backup of an older version, and after an upgrade during a first loan.
It also showed silence after an audit that a lost disk interrupts,
and for a revoked controller that had been moved to the emptied pump. These are fixed, except that a backup by 0.2.0 has no orders: a revocation
that arrives after its restore may be older, and still raises the alarm. Counting every controller of a lent pump as moved was a regression, with an alarm for each old revocation. If only the database of an older version is restored, a revocation that the pump's orders already have raises no gap.

**Cost.** Flash record 19, a byte in each request and query, and version 4 of a controller's row. The alarm can be false: for a controller that is first switched on
within 7 days of its pump's restore or after its revocation, and for one that loses its disk or is revoked without having reached a borrower that is revoked too.

**Still open.** These have the state of a history in which nothing was lost, so an alarm would have to accompany that one too.

| Loss | Looks like |
| --- | --- |
| The pump and all its controllers have empty disks | A new installation |
| A former borrower is emptied, and the controller loses its disk before the next session | A controller that it has never borrowed. Only the lender knows better, and it does not tell the new disk. |
| The pump is emptied, and the controller returns with an empty disk after more than 7 days | A new controller |
| The controller's file system is rolled back unnoticed, and the pump is lost before the next session | A restart |

Two more cases have no proof, and no fix was built for lack of time. A pump's first request after its loss may have no refill query to announce the audit, and the controller
may lose its disk before that begins (`RequestWithoutARefillThatNoAuditFollowsIsExpectedToLeaveNoGap`). And a borrower of a whole pump that loses its disk does not report a borrowed controller that is revoked.

`LossOfEveryDiskIsExpectedToLeaveNoGap` and `EmptiedFormerBorrowerIsExpectedToMissALostControllerDisk` expect the failure.

**Test.** `tests/transport/holder_test.cpp`: `GapCountsOnlyOwnReadingsIfTheLogBeginsInsideALoan`,
`RefillThatALostControllerDiskInterruptsLeavesAGap`, `GapOfAReplacementDiskIsCountedFromItsFirstMessage`,
`FormerPumpCountsItsEvictedReadings`.

A review suspected that a controller's backup from before a loan raises a false gap.
`BackupFromBeforeALoanRaisesNoGap` failed before this fix, and passes with it.

**Not traced.** In one of 28 recorded histories, a controller lost 4 readings without a gap, outside the cases above. 14 directed runs did not repeat it.
