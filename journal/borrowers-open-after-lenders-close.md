# A borrower's open ran after the lender's later close

**Found by** an independent test of the core. A pump and its controller were cut off, and the pump's controllers were lent. An open was queued at the
borrower, a later close at the lender was `applied`, and the open ran at the heal.

**Cause.** Only a pump's own stream ordered commands. The seeded test gives each order to both pumps at once, so it never had two pumps that accept commands.

**Fix.** Each transmission of an open states a lower bound of its acceptance on the controller's clock. The controller cancels the open if it has applied
another pump's close since. If the open may precede its boot, it cancels it if the inbox has such a close and no later applied open from the present pump.

**Rejected.** Withdrawing each open that is accepted before the controller joins the borrower would cancel the usual open just after a `move`. An age in
the segment gives only an upper bound. A bound that is computed for each transmission could seal two payloads under one nonce, so it is fixed for the session.

**Cost.** 12 bytes in each open. After a move, the first open is also cancelled if the controller restarts while it is queued and the previous pump had sent a close.

**Limit.** A controller cannot order an open against a close that was lost with its disk.

**Tests.** `PartitionedLoanTest` in `tests/transport/valve_safety_test.cpp`.
