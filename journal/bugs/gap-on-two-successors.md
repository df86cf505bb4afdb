# Two successors counted the same lost readings

**Found by** a check of random histories on real processes, in which two pumps each counted 306 readings. That history was not traced.
Transport tests show three ways to the symptom. Each pump does lack what it counts, but the sum of the gaps is too large.

**Cause.** A successor counts a revoked pump's evicted readings when it gets the query. The controller makes it their holder when it gets the answer.
If the controller lacks that record at its next pump, it names the range again:

1. It restarted during the backfill. The ledger was saved only at the end of the audit, or at the next settlement.
2. It moved before the answer arrived.
3. It was restored from a backup that precedes the answer.

**Fix.** For the first two, the controller saves the new holder before it sends the query. If that pump misses the query, it counts the range as a former pump.
This had been rejected because the pump may stay unreachable, but so may one that has just answered. For the third, a pump reports an unknown count
if a restored copy names such a range in the epoch in which it first appears.

**Cost.** One ledger write for each such range. A controller that is restored while a pump is being revoked gets no count for that pump.

**Still open.** In the third case, the restored copy makes the second successor the holder. If that pump then loses its disk, it counts the range as its own, so two pumps count the same lost readings.
The upper bound of `RandomHolderTest` showed that. There was no time for an attempt; the ledger would need a holder that stands for an unknown count.
`KnownIssueEmptiedSecondSuccessorRepeatsTheCountOfTheFirst` expects the failure.

**Test.** `RestartDuringABackfillLeavesTheGapWithTheFirstSuccessor`, `MoveBeforeTheAuditsAnswerDoesNotRepeatTheGap`, `PumpThatMissesTheAuditCountsTheGapAfterTheMove`,
`MoveBeforeTheAnswerDoesNotRepeatTheGapOfARefillOrAnOrphanRange`, `ControllerRestoreAfterASecondMoveDoesNotRepeatTheCount`.

**Resolved** by [range reconciliation](../range-reconciliation.md). A gap is a range of sequence numbers, so two pumps report the same range, and its union counts it once. See `SuccessorsReportARevokedPumpsEvictedReadingsAsTheSameRange`.
