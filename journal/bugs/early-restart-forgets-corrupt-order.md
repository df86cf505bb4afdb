# A restart soon after an order lost the record of its ids

**Found by** an independent test of the [fix for abandoned orders](abandoned-order-serves-or-refuses-wrong-ids.md). A pump was killed 0.3 s
after it had stored the only copy of an order, which was then corrupted. After a rotation it acknowledged the thief's readings and
opened its valve, with `missing_orders` false.

**Cause.** The wide checksum belonged to one key and was written 3 s after it. Abandoning the order cleared the small checksum, which was
the only evidence.

| Case | Fix |
| --- | --- |
| A restart within 3 s of the order | The sums that an order changes are written as soon as it is stored, and no key is adopted before that. |
| A restart within 3 s of any later key, which also dropped the sums of all earlier orders | The sums outlive the keys. A new page gets a copy of them before its first key. |
| A relay that restarts between the order and its key had no evidence at all | The sums are loaded even if no key is stored. |
| The sums are corrupt too, or the flash is from 0.2.0 and has none | A loss that the floor proves and the sums do not cover is never abandoned. |
| A relay forwarded a path search for a thief that shared its bucket with another lost id | Removing a candidate from the sum identifies the other id of a pair, which proves both. |

A relay still forwarded for a bucket that had lost three ids or more, because dropping its packets would have cut off honest ids whose
senders get link acknowledgements. It now drops them, and adds 32 hops to the cost of each route that it advertises, so its neighbours
prefer any other path. Refusing the key instead would have cut off the relay and everything behind it. An order that is corrupted
after a power loss between its own write and that of its sums looks like an interrupted write. Nothing has confirmed it by then.

**Wrong first version.** It loaded the sums only beside a stored key, so a relay at epoch 0 ignored and then overwrote them.
A save with no changed sum also skipped the wipe that an I/O error had left pending. An assertion that a review restored showed that.

| Rejected | Why |
| --- | --- |
| Identifying the id from the small checksum | It fails for two ids in one of 4 buckets, and detects nothing beyond about 250 ids. |
| Writing all sums with each key | 21 ms at each hop of every rotation |

**Cost.** For each order that revokes one id, 4 more words and one more sync at each hop, before the key. A large order writes up to 2.4 kB
and may erase a page. A node whose order and sums are both corrupt has no key until the order or a cumulative one arrives.
Until then, an honest id in an ambiguous bucket is also cut off if its only path leads through such a relay.

**Test.** `SuspectedIdTest`, `AbandonedOrderTest.Restart*` and `OrderWhoseSumsAreLostTooIsNeverAbandoned` in `tests/core/epoch/state_floor_test.cpp`;
`tests/core/epoch/key_checksum_test.cpp`. `test_node_with_a_corrupt_order_takes_no_key_until_it_is_repaired` had relied on the bug: it waited
until the relay had reconciled with the thief. It now requires that the relay drops the thief's frames.
