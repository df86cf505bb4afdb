# A faulty controller can add ranges without a bound (open)

**Found by** a tester, by reading. It is shown with the pump's `ReadingReceiver`, not with separate processes.

**Symptom.** 1,100 inventory pages, whose 4 entries each name a new series, leave 4,400 rows in `ranges` and no message. Each further page copies all of that controller's rows several times.
The sender needs its session keys, so it is a controller with broken firmware or an unrevoked insider.

**Cause.** A pump keeps a row for each series and holder that a controller has listed, and pruning deletes none. An honest controller adds about one for each boot.

| Option (none built) | Why not |
| --- | --- |
| Ignore pages beyond a fixed count of rows | A controller that has restarted often enough could never deliver a reading again. |
| Delete the oldest rows | A stored range prevents duplicates, and a missing one is the only record of a loss. |
| Bound only the rows without a message, and merge the oldest into one unverified range | This is the one to try. It needs a range that spans series, in the coverage and in its oracle. |

**Test.** `FaultyInventoryTest.RangesWithoutAMessageAreBounded` is a strict expected failure. It detects a bound of up to 4,400 rows.
