# A pump without the move order showed `closed` for an open valve

**Found by** a review of the rule that `closed` needs proof. A pump was cut off, its controllers were lent, and the borrower opened a valve.
An independent check of recorded histories found the same after a change of pump by identity file.

**Cause.** The lender showed its last knowledge for as long as the partition lasted.

**Fix.** A position is `unknown` once the controller has been silent for 130 s, which allows for one lost keepalive. An independent test of that fix
found a lender whose flash had refused the order. Such a pump knows that it is behind, and now shows `unknown` at once.

**Cost.** A dead or unreachable controller is `unknown`, also without a move. So is each one of a pump whose disk refuses readings for that long.

**Open, with a proof.** Take two histories in which the lender hears the controller and is then cut off. In one nothing else happens. In the other the controller is lent, and the borrower opens the valve
a time T later. The lender receives the same in both, so it gives the same answer. It can therefore show `closed` for a time T after a contact only if no borrower's open can run within T.
With T = 0 no valve is ever `closed`. A round trip for each request does not help, because the answer is then as old as its way back, and no status request may cause a transmission.
Any other T is a lease: the controller would refuse the borrower's opens until 130 s after its last segment to the lender, and after each of its own boots. An open with a shorter expiry
could never run after a move, although a move is documented to let the borrower command the valves at once. A relay that delays that last segment would also defeat the lease, because the lender
cannot date it. It was not built.

**A wrong alarm.** Seed 4201346 of `ValveFaultTest` once failed within those 130 s. The test had not counted a contact that was sent and received within one of its steps. It now does.

**Tests.** `ValveOfASilentControllerIsUnknown`, `ValveIsUnknownWhileTheHomePumpsFlashRefusesAnOrder`, the uninformed pumps of `ValveFaultTest`, and the expected failure
`KnownIssueValveIsClosedUntilTheSilenceIsNoticed`.

**Since 0.4.0** ([compare-and-set](../valve-compare-and-set.md)). The proof stands, and `observed_us` now dates the position. Test: `ClosedPositionIsDatedBeforeTheTemporaryPumpsOpen`.
