# A pump without the move order showed `closed` for an open valve

**Found by** a review of the rule that `closed` needs proof. A pump was cut off, its controllers were lent, and the borrower opened a valve.
An independent check of recorded histories found the same after a change of pump by identity file.

**Cause.** The lender showed its last knowledge for as long as the partition lasted.

**Fix.** A position is `unknown` once the controller has been silent for 130 s, which allows for one lost keepalive. An independent test of that fix
found a lender whose flash had refused the order. Such a pump knows that it is behind, and now shows `unknown` at once.

**Cost.** A dead or unreachable controller is `unknown`, also without a move. So is each one of a pump whose disk refuses readings for that long.

**Open.** For those 130 s, the lender cannot tell the loan from the pause between two keepalives. Only a lease closes that gap: the controller would have to refuse the
borrower's opens until the lender's last answer has run out. That would hold up irrigation for over two minutes after the move of each dead pump, so it was not built.

**Tests.** `ValveOfASilentControllerIsUnknown`, `ValveIsUnknownWhileTheLendersFlashRefusesAnOrder`, the uninformed pumps of `ValveFaultTest`, and the expected failure
`KnownIssueValveIsClosedUntilTheSilenceIsNoticed`.
