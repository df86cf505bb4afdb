# A retried cancel withdraws later commands after a lost pump disk

**Found by** reading the code. It is open.

**Cause.** A cancel acts on the pump's queue, and only the pump's database knows its id. A retried close withdraws the queued opens in the same way, although the
controller then answers it with `duplicate`. The withdrawn commands are reported as `cancelled`, which is true.

**Why no fix exists.** Commands are queued because their controller is unreachable. In one history, a cancel is accepted while it is, and the pump's disk is then lost.
In another, the disk is lost without a cancel. No node's state differs between the two, so the same request must be ignored in the first and obeyed in the second.
Ignoring it would run an open that the operator has cancelled.

**A retried close.** The [tags in a request](queued-close-retries-run-again.md) keep it from the valve, but the controller's answer comes too late for the queue. The pump could
hold the earlier opens until then, and send them if the close is a duplicate. Each open that a new close withdraws would then stay `queued` for as long as its
controller is unreachable, instead of `cancelled` at once, because the pump cannot tell a new close from a retry. And an open would run after the operator's
last request, a close, had been accepted. That was rejected.

**Test.** The expected failure `KnownIssueCancelRetriedAfterALostPumpDiskWithdrawsALaterOpen`.

**Since 0.4.0** ([compare-and-set](../valve-compare-and-set.md)). A cancel can name its command, and its retry then withdraws no other. For one that does not, the proof above stands. Test: `CancelRetriedAfterALostPumpDiskWithdrawsALaterOpenUnlessItNamesOne`.
