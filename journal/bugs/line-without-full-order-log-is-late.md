# A line that lacks a full order log adopts late

**Open.** No fix has been tried. The causes are from reading.

**Found by** an independent test.

**How it shows.**
- With 65,536 revoked ids in 8 packed orders, 400 real processes on 125 hops of `oqpsk-250k` adopted after 72 s.
- In the simulator, a line of 300 nodes and 100 hops whose disks were emptied took 337, 66, 511 and 552 s for seeds 1 to 4.
  Version 0.4.0 took 202 and 73 s for seeds 1 and 2, and had not finished after 205 s for the others.

**Cause.** Not traced. About 300 chunks cross each hop, one order at a time, in requested bursts of 8. That does not explain the spread between
the seeds: in seed 3, node 131 got its first key 136 s after the heal.

**Fix to try.** Trace the slow hop of seed 3. Stream a backlog without a request for each burst.
[Earlier attempts](heal-after-many-orders-is-late.md) were for many small orders.

**Test.** The expected failure `test_line_without_a_full_order_log_adopts_in_time`.
