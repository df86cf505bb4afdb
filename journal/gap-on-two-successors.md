# Two successors counted the same lost readings

**Found by** a check of random histories on real processes, in which two pumps each counted 306 readings. That history was not traced.
Transport tests show three ways to the symptom. Each pump does lack what it counts, but the sum of the gaps is too large.

**Cause.** A successor counts a revoked pump's evicted readings when it gets the query. The controller makes it their holder when it gets the answer.
If the controller lacks that record at its next pump, it names the range again:

1. It restarted during the backfill. The ledger was saved only at the end of the audit, or at the next settlement.
2. It moved before the answer arrived.
3. It was restored from a backup that precedes the answer.

**Fix,** for the first. The controller saves its ledger as soon as a pump answers for another holder's evicted readings.

**Cost.** One ledger write for each such range.

**Open,** the other two; no fix was built. The controller cannot tell whether the first successor counted. Saving the holder before the query would leave
the count to a pump that may never be reachable again. The pumps would have to compare their accounts.

**Test.** `tests/transport/holder_test.cpp`: `RestartDuringABackfillLeavesTheGapWithTheFirstSuccessor`. Expected failures:
`MoveBeforeTheAuditsAnswerIsExpectedToRepeatTheGap`, `ControllerRestoreAfterASecondMoveIsExpectedToRepeatTheGap`.
