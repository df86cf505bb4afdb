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

**Second regression.** After a restart, the controller ordered two commands wrongly if the pumps' clocks differ by more than the time between them. An independent test of the
second fix showed the earlier open running with a lender that was 2 minutes behind; the first fix had cancelled it. No other clock spans both commands: the pumps were apart,
and the controller's has restarted. A margin in favour of the close would bring the first regression back for that long after each close.

Two other designs were examined and not built. The order of each acceptance relative to the move does not decide: the lender lacks the order, so its close is always before the move
and the borrower's open always after it, whichever came first. An offset that the controller learns needs both clocks in one boot. In the failing case the controller has not heard the
borrower before its restart, so it would have to hold the open until the lender answers, and a lender is usually moved because it is dead. A clock that has stepped since the close also
voids the offset. Pumps could exchange offsets while they are connected and store them, which is a new protocol and still fails after a reboot without a real-time clock.

**Third fix.** No wall clock is sent or compared. Where the order cannot be known, the open is `cancelled`. That concerns only an open that may have been accepted before the controller's boot, in two cases:

- The pump was waiting for the controller's position at the acceptance, and the controller has ever been moved. This needs nothing from the flash, so it also covers a close that the flash
  refused or that was lost with a disk. The second fix had left those out, and `ValveFaultTest` had skipped its check after any such fault. That exemption (`is_orderable`) is gone.
- The ledger has another pump's close. This covers a change of identity file, which no pump sees. It ends when an open of the present pump runs, or when that pump's reply to a hello says
  that no open is queued. So the first regression does not return: once the controller has joined its pump, a restart cancels nothing.

A command id in the reply would have been exact also with a queued open, but the reply fills its frame.

**Cost.** An open that is queued between a move and the controller's first statement is cancelled if the controller restarts meanwhile, even if it followed the close. Each command is 5 or 6 bytes
shorter, and a repeated close no longer writes the ledger.

An independent test found that this also hits a controller that was never moved, once the farm has had more than 8 tables: the table's history no longer rules a move out, and the
controller's own disk may be the lost one. That is [partly fixed](unmoved-controller-cancels-open.md).

**A twin.** The same test paused the borrower while the open waited at its socket. The open was dated from its acceptance, after the lender's close, and ran. It is now dated from its issue.

**Limit.** After a change of identity file and a lost disk, neither node knows that another pump may have closed the valve.

**Tests.** `PartitionedAssignmentTest`, `BlockedCloseTest` and `CloseUnderAnotherIdentityFileCancelsTheEarlierOpenDespiteTwoRestarts` in `tests/transport/valve_safety_test.cpp`, and `ValveFaultTest`.
