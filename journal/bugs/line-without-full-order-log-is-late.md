# A line that lacks a full order log adopts late

**Fixed** for the reported cases. The longest lines and the longest logs of small orders are **open**.

**Found by** an independent test.

**How it showed.**
- With 65,536 revoked ids in 8 packed orders, 400 real processes on 125 hops of `oqpsk-250k` adopted after 72 s.
- In the simulator, a line of 300 nodes and 100 hops whose disks were emptied took 337, 66, 511 and 552 s for seeds 1 to 4.
  It reported no violation without a new order, because `adoption_deadline` ignored the orders of `[history]`.
- Grids and yards were late too, and so was a chain that had missed 10 duty orders.

**Causes.** The flood was built for one order, and each of its rare losses stalled a backlog:

1. A single-chunk order displaced a partial one. The second arrival of that head was not shared, so the order crossed each hop only when it was complete.
2. Each state on the way timed out after 2 to 4 s and got a key, with its offers, statuses and route repairs.
3. Relays sent whatever had arrived, mostly 1 or 2 chunks, which carried 8 chunks a second.
4. A lost burst showed only with the next one. The node then asked each neighbour in turn, within a budget of 8 hints.
5. A neighbour that missed the one wake strobe slept until a beacon, or until the key of the last state.
6. In a yard, all 120 nodes relayed every burst, because each had some weak neighbour.

**Fix.** [Streams](../order-stream.md), which has the count of the limit, the measurements and what remains late. The checker now covers the history.

**Tests.** `test_line_without_a_full_order_log_adopts_in_time`, `OrderStreamTest` and `AdoptionDeadline.CoversTheHistoryThatAnEmptyDiskLacks`.
The expected failure `test_chain_of_weak_links_without_a_full_order_log_adopts_in_time` shows the rest.

**Cost.** 3.9 KB of code and 370 bytes of RAM. A false claim of a backlog, sent with a genuine new order, keeps nodes awake for 20 s, and delays a key
that they must draw themselves from 2 to 4 s to 10 to 20 s.
