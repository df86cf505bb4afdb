# A borrower's open ran after the lender's later close

**Found by** an independent test of the core. A pump and its controller were cut off, and the pump's controllers were lent. An open was queued at the
borrower, a later close at the lender was `applied`, and the open ran at the heal.

**Cause.** Only a pump's own stream ordered commands. The seeded test gives each order to both pumps at once, so it never had two pumps that accept commands.

**Fix.** Each transmission of an open states a lower bound of its acceptance on the controller's clock. The controller cancels the open if it has applied
another pump's close since.

**Rejected.** Withdrawing each open that is accepted before the controller joins the borrower would cancel the usual open just after a `move`. An age in
the segment gives only an upper bound. A bound that is computed for each transmission could seal two payloads under one nonce, so it is fixed for the session.

**Cost.** 12 bytes in each open.

**Regression.** For a close of an earlier boot, the first fix searched the inbox. An independent test found that this cancelled each open that was queued during a
restart, however old the close, and that it missed a close which the inbox had evicted. It also missed a close that had overtaken the stream and was never stored.

**Second fix.** Each valve command carries its acceptance on its pump's wall clock. `ValveLedger` stores that of the last close of each of two pumps, as soon as
the close is applied. The wall clocks decide only if both commands precede the controller's boot and no open of the present pump has run since the close.
That costs 6 bytes in each command and a write for each close. The audit's exemption `has_undated_close` is gone.

**Rejected.** The controller's estimate of the pump's time has a resolution of 0.5 s, and drifts during a long session.

**Open.** After a restart, the controller orders two commands wrongly if the pumps' clocks differ by more than the time between them. An independent test of the
second fix showed the earlier open running with a lender that was 2 minutes behind; the first fix had cancelled it. No other clock spans both commands: the pumps were apart,
and the controller's has restarted. A margin in favour of the close would bring the first regression back for that long after each close.

Two other designs were examined and not built. The order of each acceptance relative to the move does not decide: the lender lacks the order, so its close is always before the move
and the borrower's open always after it, whichever came first. An offset that the controller learns needs both clocks in one boot. In the failing case the controller has not heard the
borrower before its restart, so it would have to hold the open until the lender answers, and a lender is usually moved because it is dead. A clock that has stepped since the close also
voids the offset. Pumps could exchange offsets while they are connected and store them, which is a new protocol and still fails after a reboot without a real-time clock.

**Limit.** A controller cannot order an open against a close that was lost with its disk, or that its flash refused before a restart.

**Tests.** `PartitionedLoanTest` and `BlockedCloseTest` in `tests/transport/valve_safety_test.cpp`, with the expected failure
`KnownIssueLendersSlowClockLetsTheEarlierOpenRunAfterARestart`.
