# A corrupt or refused order lost its effect

**Found by** the analysis of the floor, and listed as three limits.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a restart, a node with a corrupt order opened a link to that order's thief. Once it had stopped waiting for the order, it served the thief. | Only a Bloom filter in RAM knew the lost ids. | The [wide checksum](floor-misses-lost-id.md) identifies a lost id that is alone in its bucket. A node that stops waiting keeps the sums of the incomplete buckets with each later key, and refuses their neighbours. |
| A node whose disk had refused an order of over 400 ids stayed without a key after the disk recovered. | The node retries from 1,400 bytes of RAM. | The daemon keeps each submitted order that was refused, and submits it every second. |
| Of a refused order, only the first 30 ids count as revoked. | RAM | None is needed. The node holds no key meanwhile, so it exchanges nothing with any id. `NodeHasNoKeyUntilItGetsARefusedLargeOrderAgain` has the thief as the last of 1,000. |

A node that got a large order by radio still waits for a neighbour to supply it again. Any key that it could take before that is stale.

**Rejected.** Refusing a whole bucket while the node still waits could shut out the only neighbour that has the order.

**Cost.** After an abandoned order, a node refuses 1 in 256 honest neighbours for each lost id, until that order or a cumulative one arrives.
A [later fix](abandoned-order-serves-or-refuses-wrong-ids.md) removed most of that.

**Test.** `CorruptOrderStillExcludesAfterARestart`, `AbandonedOrderStillExcludesAfterARestart`, `tests/blackbox/daemon/test_refused_order.py`.
