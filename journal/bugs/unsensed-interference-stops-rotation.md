# Weak or short interference on channel 0 stopped a rotation

**Found by** the random campaign (seeds 5300107 and 5302319), and again by the audit, which noted that its test had been deleted with an earlier fix.

**How it showed.** Under bursts of 0.2 ms on `oqpsk-250k`, 44 to 49 of 50 nodes missed the 60 s, and readings waited until the run ended.
Under 7 dB, readings took minutes, and 3 of 40 restarted nodes never found their only neighbour.

**Cause.** Only a tone counted as a jam, so bursts looked like congestion, which forbids searches. Each link had to find channel 8 by itself,
and needed a frame on channel 0 first.

**Fix.** The radio senses bursts, and [beacons search channel 8](../second-control-channel.md#sensing-bursts-and-searching-with-beacons).

**Cost.** 0.0007 mA in a quiet field, and no measurable time in a rotation of 2,000 nodes.

**Tests.** `ShortBurstTest.RotationCrossesTheField`, `ReadingsPassShortBurstsThatLookLikeCongestion`, `MessagesPassInterferenceThatIsTooWeakToSense`,
`RestartedNodeFindsItsNeighborUnderInterferenceThatItCannotSense` and `RotationCrossesALinkThatInterferenceHasAlwaysHidden`.
