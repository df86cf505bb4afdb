# Several revoked thieves delay a yard's traffic

**Found by** the random campaign, in seeds 763178 and 769577, and by the review of the project's checks: the simulated
thief's airtime had been [lowered to a fifth](../false-wake.md) after failing runs.

**How it shows.** Six revoked thieves in one yard on `oqpsk-250k` each transmit for up to a fifth of the time. Messages
between honest nodes arrive minutes late. None is lost, and the key arrives in time.

**Cause.** The thieves' airtime adds up, and all strobes share one control channel. Revocation makes nodes ignore a thief's
frames, but cannot stop its transmitter. Up to nine thieves beside a pump in a field of ordinary density delayed
readings by at most 18 s, which is within the deadline.

**Status: open.** No protocol on a shared, known channel can exclude a jammer. A control channel that hops under the epoch
key would, but a node that is behind could not find it. [Longer waits](overload-starves-yard.md) made it worse. The limit
per thief stays, and the checks exempt no revoked thief, however many there are.

The limit of a fifth belongs to the simulated thief, and no honest node can enforce it. One transmitter that never stops
makes the carrier busy and destroys every frame that is less than 8 dB stronger, whatever the honest nodes send. Six fifths
exceed the channel too. So a deadline that holds for any number of thieves needs radios that the thieves cannot reach.

**Test.** `test_revoked_thieves_do_not_delay_a_yard`, an expected failure.
