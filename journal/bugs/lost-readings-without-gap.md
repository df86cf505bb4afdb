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

**Cost.** Flash record 19, a byte in each request and query, and version 4 of a controller's row.

**Further silent cases,** from independent tests and from [four recorded histories](emptied-pump-ignores-proof.md):

| Loss | Fix | Test in `uncounted_gap_test.cpp` |
| --- | --- | --- |
| The controller loses its disk between its first request to a restored pump and the audit | The request announces the audit with an empty query. | `RequestWithoutARefillThatNoAuditFollowsLeavesAGap` |
| A controller is revoked while its whole pump is lent to one that loses its disk | The borrower notes the lenders at the time of the loss, and those whose controllers prove it. | `EmptiedBorrowerOfAWholePumpReportsARevokedController`, `AnotherControllerShowsThatAnEmptyPumpHadBorrowedARevokedOne` |
| An emptied controller returns after more than 7 days | The limit applies only to a device that `sites.json` does not list. | `ListedControllerThatReturnsEmptyLongAfterARestoreIsReported` |
| A former borrower is emptied after the controller has lost its disk | The lender names the borrower to the new disk, which fetches its orphan ranges. The count is exact. | `EmptiedFormerBorrowerCountsTheReadingsOfALostControllerDisk` |
| The lender was down during the loan, the borrower is revoked, and the controller loses its disk | The lender records the missed move, and the successor sees the revoked pump in the table. | `LenderThatHasMissedALoanAndTheSuccessorReportARevokedBorrower` |
| A pump is rolled back to an image, and a controller is emptied or revoked | Another controller's refill proves the rollback. | `UnnoticedRollbackOfAPumpReportsOnlyAControllerThatIsLostToo` |

The borrower's ranges first evicted the lender's from the controller's 13 entries, which turned an exact count into an unknown one. A pump now evicts its own.
Cost: 21 bytes in the requests of a controller that has been moved, and an entry and an audit for each former pump of a new disk.
Most of these gaps are [unverified](false-readings-lost-alarm.md).

An independent test of these fixes found two more cases.

| Loss | Cause | Fix | Test |
| --- | --- | --- | --- |
| A borrower is restored from before a loan, and the controller is revoked | The pump asked only the table in force, from which a return or a `replace` removes the controller. | At the loss, it also reads the table's history since the epoch of its records, and stores the ids for a later revocation. | `BorrowerThatIsRestoredFromBeforeALoan...`, `RestoredPumpReportsBorrowedControllers...`, `RestoredPumpReportsARevokedControllerOfAPumpThatHasReturned` |
| A pump is rolled back to an image, and restarts between one controller's loss and another one's refill | Both facts were only in RAM. The proof also cleared each first contact from before the restart. | The controller's row stores them. A first contact counts from the last contact of the controller that gives the proof. | `RestartBeforeTheProofOfARollback...`, `RestartAfterTheProofOfARollback...` |

Rejected: reading the history at the revocation. It has only 8 versions, so a pump that has once lost its disk would in the end report every revoked controller of the farm.
Cost: version 6 of a controller's row, with 8 more bytes. The history does not name the borrower, so a pump that loses its disk also raises an unverified gap for
a revoked controller that was lent to another pump since the backup. If the history does not reach the backup, it does so for each controller that is revoked by then.
A rollback also raises one for a controller that was emptied or revoked across a boot of the pump in the 7 days before, even if the image knows that.

**Still open; no fix exists.** In each row, every surviving disk is the same as in a history that has lost nothing, so every node acts alike in both.
A gap would have to accompany each installation, loan or restart.

| Loss | Looks like |
| --- | --- |
| The pump and all its controllers have empty disks | A new installation |
| A former borrower is emptied or revoked, the controller loses its disk, and no pump that has served the controller at the time of the loan survives | A controller that it has never borrowed |
| The controller's file system is rolled back unnoticed, and the pump is lost before the next session | A restart |

The second row also holds if the lender is replaced after the loan, or has first heard the controller after it. The controller's disk still named the borrower then, so a fix exists for these:
each audit could tell the current pump the other holders. There was no time for an attempt. `KnownIssueSuccessorOfALenderDoesNotKnowItsFormerBorrower` expects the failure.

A pump without `sites.json` does not know its revoked controllers. It reports them at its first start with the list, and raises `site_list_unusable` until then.

`LossOfEveryDiskIsExpectedToLeaveNoGap`, `LoanThatNoDiskRemembersIsExpectedToLeaveNoGap` and
`UnnoticedRollbackOfAControllerWithALostPumpIsExpectedToLeaveNoGap` expect the failure.

**Test.** `tests/pump/holder_test.cpp`: `GapCountsOnlyOwnReadingsIfTheLogBeginsInsideALoan`,
`RefillThatALostControllerDiskInterruptsLeavesAGap`, `GapOfAReplacementDiskIsCountedFromItsFirstMessage`,
`FormerPumpCountsItsEvictedReadings`.

A review suspected that a controller's backup from before a loan raises a false gap.
`BackupFromBeforeALoanRaisesNoGap` failed before this fix, and passes with it.

**Resolved** by [range reconciliation](../range-reconciliation.md). The readings are still lost, but a pump no longer implies that it has them all: their interval is `unverified`. `ReadingsThatBothDisksHaveLostAreOutsideTheCoverage` asserts that.
