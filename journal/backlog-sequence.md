# A branch fetches its missed orders in one sequence

**Problem.** About 680 nodes with empty disks needed 20 to 31 s after a heal for 25,000 revoked ids, in about 10 packed orders. A single order
of 8,000 ids crosses a strip four times as long in 4 s. The plan was one signed state instead of the orders.

**How we knew.** The nodes' adoptions showed stalls of 3 to 12 s at intermediate states, and 3.7 keys for each node. A rare run took 9 s, so the
amount of data was not the limit.

**Cause.** An answer had the sender's orders from the end of its log, and the receiver appended them. So the sequence was reversed at each hop, while the flood
followed the log. Neighbours held different partial orders, and a node refuses another head until its partial order has stalled.

**Decision.** A node answers with its last backlog in the sequence of arrival, and then with its earlier orders from the newest. No format changes.

Seconds from the heal to the last key, on a field of 1,200 nodes, 8 km by 2.25 km. The first 4 s pass before the first node has found the link and fetched everything.

| Seed | 11 | 12 | 13 | 14 | 15 |
| --- | --- | --- | --- | --- | --- |
| Before | 19.6 | 28.9 | 28.8 | 20.0 | 19.9 |
| One sequence | 7.6 | 7.7 | 11.1 | 21.0 | 8.4 |

Order chunks in answers and statuses both halved. Seed 14 is not traced; its nodes still adopt intermediate keys.

| Option | Why not |
| --- | --- |
| One signed state | The root would sign 25 KB with every theft, or the state would be stale. A node needs room for two of them, and it sends nearly the same bytes. |
| Answers from the oldest order | A log holds covered orders until its maintenance, and the newest order has the thief. |
| Sort by token index | It needs each order's head from flash for every answer, and orders of 0.1.0 have no token. |

**Test.** `Backlog.EachHopFetchesTheNewestOrderFirst`.
