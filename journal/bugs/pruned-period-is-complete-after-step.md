# After a step forward, a `complete` interval began in the pruned period

**Found by** an independent test.

**How it showed.** Readings were pruned while the clock was 15 s slow. After its correction the interval began 14 s before the true time of the last pruned reading.

**Cause.** The split at the end of pruning used that reading's send time without a correction.

**Fix.** It adds the positive correction of the range that has that reading.

**Cost.** One more sort of the controller's ranges for each partly pruned interval.

**Test.** `StoredCoverageTest.StepForwardMovesTheEndOfThePrunedPeriod`.
