# After a suspend of its host, a pump took an old record for a new one

**Found by** an independent test of [the clock echoes](../statements-and-clock-echoes.md), on real processes. No release has it.

**How it showed.** A minute after a suspend of 12 s, `lockout --wait` said "Up to date", although a pump that was cut off had stored a revocation before the question. Other questions got no answer until a heartbeat.

**Cause.** The monotonic clock stops during a suspend. The other pumps kept their highest sample of it, so every later echo was too high by the lost time, and they took new challenges for answered.
The pump reduced a bound that was later than its record's arrival to that arrival, instead of rejecting it.

**Fix.** A forward step of the wall clock makes the pump draw a new clock id, and no bound grows until it is echoed. A bound that is later than its arrival is rejected, and the challenge that follows makes the other pump discard its samples.

The first fix repeated no challenge if that echo was lost, so a pump stayed unreachable in 1 of 3,200 random histories (seed 500250). It is now repeated like that of a pump without a bound.

The same review read that a roll call which arrives minutes late makes a pump expect answers that nobody owes. No run showed it. A pump now answers any new roll call unless its last record is recent, and challenges a silent pump itself before it calls that unreachable.

**Cost.** A roll call for each forward step of a wall clock, and one more statement from each pump when another dies. If both clocks lose time, as in a slew, a record that is withheld from then on can still look newer by that time.

**Tests.** `WithheldRecordDoesNotLookFreshAfterASuspendedHostResumes`, `ChallengesAreAnsweredAfterBothClocksHaveLostTime`, `EchoThatIsLostAfterAClockStepIsRequestedAgain`. `OldRollCallAtAHealMakesNoRunningPumpUnreachable` also passes without the fix.
