# An open that a relay held ran after it was withdrawn

**Found by** an independent check of recorded histories. A controller behind a relay was cut off for seconds.
At the heal it ran an open, although the pump had restarted or accepted a close since.

**Cause.** Each transmission was valid until the open's expiry, and a withdrawal changed only later ones.

**Fix.** A transmission is valid for 2.5 s or 1.5 round trips. The controller answers a later one without
storing it, and the pump repeats it with a new deadline, or with none.

**Cost.** A delayed open takes another round trip. The window itself remains. One test expected a segment that
was held for 29.9 s to run; it now checks the same boundary with an expiry of 2 s.

**Other approaches.** Asking the controller before every open would double the latency and the traffic of a
block.

**Test.** `tests/transport/valve_safety_test.cpp`: `OpenThatARelayHoldsRunsOnlyIfThePumpRepeatsIt`,
`OpenRunsOnAPathThatHasBecomeSlow`.

**Cap.** A review found that the window grew with the round trip, to 10 minutes. It is now at most 30 s, so no open passes a path that delays it
for longer (`LongRoundTripDoesNotKeepAWithdrawnOpenValid`). Some window must remain, because the controller cannot learn of a withdrawal faster than the
open travels (`KnownIssueWithdrawnOpenRunsWhileItsTransmissionIsValid`).

**Since 0.4.0** ([compare-and-set](../valve-compare-and-set.md)). The window remains, but ends when the close arrives, and the pump shows `closing`. Test: `OpenOnItsWayRunsAfterACloseAndThePumpShowsClosing`.
