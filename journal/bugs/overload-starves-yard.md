# An overloaded pump's retries starved keys and other pumps in a yard

**Found by** tracing random scenarios 1112016, 1202003 and 1204795.

**How it showed.** In a yard with an overloaded pump, a fifth of all attempts succeeded. Order requests failed ten
times in a row, and the readings of a pump that was within its capacity missed their deadline.

**Cause.** In a dense layout, data has narrower backoff windows than keys and waited half as long after a failure,
however saturated the channel was. The relays with a backlog took most of the attempts.

**Fix.** In a dense layout, the wait of data after a failure grows with the channel delay, up to five times.

Each scenario ran with 8 to 12 offsets to the nodes' generators.

| Scenario | Before | After |
| --- | --- | --- |
| 1202003, runs with late messages | 10 of 12 | 0 of 8 |
| 1204795, the same | 4 of 12 | 1 of 8 |
| 1112016, mean and highest time of the slowest first adoption | 35 s, 73 s | 25 s, 37 s |
| 769577, runs with late messages | 4 of 8 | 7 of 8 |

**Cost.** The last row. Where [several thieves](thieves-jam-yard.md) occupy the channel, waiting does not help, and
the slowest reading takes 6 to 10% longer. A factor of up to 16 was no better, and cost 12 to 18% there.

**Test.** `DataRetriesYieldToKeysInASaturatedDenseLayout`.
