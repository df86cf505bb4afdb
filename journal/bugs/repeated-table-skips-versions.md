# A repeated table closed every valve after a recovery

**Found by** an independent test, in this round's own change. 0.4.0 did not have it.

**Showed as** all valves closing at `rotate --cumulative` after `recover --assume-current`. The table's version went from 1 to 6.

**Cause.** The planner repeats a table through `record_assignments`, which skipped versions at its first call after such a recovery. A node must assume that a skipped version has moved it.

**Fix.** Only a requested or changed table skips versions. A repetition keeps the version and the skip count.

**Cost.** None. The next move or change of standbys still leaves the gap, because the last version is unknown.

**Test.** `CommandTest.OnlyARequestedTableSkipsVersionsAfterARecoveryWithoutOrders`.
