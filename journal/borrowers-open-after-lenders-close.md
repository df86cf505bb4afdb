# A borrower's open ran after the lender's later close

**Found by** an independent test of the core. A pump and its controller were cut off, and the pump's controllers were lent. An open was queued at the
borrower, a later close at the lender was `applied`, and the open ran at the heal.

**Cause.** Only a pump's own stream ordered commands. The seeded test gives each order to both pumps at once, so it never had two pumps that accept commands.

**Fix.** Each transmission of an open states a lower bound of its acceptance on the controller's clock. The controller cancels the open if it has applied
another pump's close since. If the open may precede its boot, it cancels it if the inbox has such a close and no later applied open from the present pump.

**Rejected.** Withdrawing each open that is accepted before the controller joins the borrower would cancel the usual open just after a `move`. An age in
the segment gives only an upper bound. A bound that is computed for each transmission could seal two payloads under one nonce, so it is fixed for the session.

**Cost.** 12 bytes in each open.

**Open.** An independent test of the fix found two cases, which have expected failures. There was no time for either.

- If the previous pump had sent a close, each open that is queued while the controller restarts is cancelled, until one of the present pump has run.
  0.2.0 applied them. The audit's `has_undated_close` exempts this. The present pump would have to date the close.
- Once about 200 later messages have evicted the close from the inbox, a restart forgets it, and the earlier open runs.

**Limit.** A controller cannot order an open against a close that was lost with its disk.

**Tests.** `PartitionedLoanTest` in `tests/transport/valve_safety_test.cpp`.
