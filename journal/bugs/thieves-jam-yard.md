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

**The thieves' airtime does not explain these two seeds.** Captures of the air show this:

| Seed | Thieves | Airtime on channel 0 during the delay, summed over the field | Deliveries a second |
| --- | --- | --- | --- |
| 769577 | 1 | 3% by the thief, 22% by honest nodes | 17, and later over 100 with the thief still there |
| 763178 | 6 | 17% by the thieves, 47% by honest nodes | Under 1, and later 11 with the thieves still there |

In 769577, 17 a second is 4 messages in 36 s from each of 150 controllers, which is the longest pacing interval. So its two pumps probably pace each other.
In 763178, two relays carry 10 to 18 packets a second in each direction, of which almost none is delivered as a new message. That was not traced further.
Moving a yard to both control channels when its unicasts fail gave a reading p99 of 419 and 222 s instead of 399 and 224 s, and was not kept.

`transmitters_at_pump` with seed 6305 had no violation before or after that work, and a reading p99 of 2.4 and 1.7 s. The 28 s that were once measured did not recur.

**Test.** `test_revoked_thieves_do_not_delay_a_yard`, an expected failure.
