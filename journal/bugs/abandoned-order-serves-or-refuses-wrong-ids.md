# An abandoned order served its thief through a relay, and could not return

**Found by** an independent test of the [previous fix](corrupt-or-refused-order-is-forgotten.md).

| How it showed | Cause |
| --- | --- |
| A pump that had stopped waiting for a corrupt order stored the readings of its thief two hops away, and opened its valve. `status` had no warning. | Only the link source of a frame was compared with the sums of the lost ids. |
| A relay dropped every frame of the one neighbour that still held the order, so the mesh stayed on two states. | That neighbour shared one of the 256 checksum buckets with the lost id, and the relay refused the whole bucket. |

**Fix.** The hash of an id is invertible. So the node recovers the only lost id of a bucket from its sum, trying each subset of the
bucket's 8 newest ids, and keeps it with every later key. It excludes that id as a neighbour, an origin and a destination, and serves
the rest of the bucket.

A bucket that has lost several ids stays ambiguous. The node exchanges no payload with its ids, and gives a neighbour among them a
session that carries orders but no key or traffic. That also closes a third gap, found by reading: a thief that had opened its session
while the node still waited kept it afterwards, and got the key. `missing_orders` stays true until the order returns.

| Rejected | Why |
| --- | --- |
| Adding the lost ids to `is_revoked()` | The lockout answer would count a thief as revoked while the mesh lacks its order. |
| Dropping the packets of an ambiguous bucket at a relay | Their senders get link acknowledgements, so they would never choose another route. |

**Cost.** Until the order or a cumulative one arrives, a pump serves 1 in 256 honest controllers less for each ambiguous bucket, and
a neighbour in such a bucket keeps querying for the key. `orders` is refused meanwhile.

**Test.** `AbandonedOrderTest` and `IdentifiedIdTest` in `tests/core/epoch/state_floor_test.cpp`.
