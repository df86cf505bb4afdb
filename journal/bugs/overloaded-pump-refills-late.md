# The refill of an overloaded pump outlasts its scenario

**Found by** the random campaign: the seeds 3014296 and 7019789 violated `pump_refill`. In the first, a yard's pump is offered 71 messages a second, has capacity for 24, and is restored from a snapshot.
20 readings had not been sent again 490 s later. Nothing was lost.

**Cause.** A trace of every hop showed a congestion collapse, not a lack of capacity. Relays held over 100 packets, and at worst a tenth of the crossings took over 320 s. From 200 to 280 s, only 15% of the hops carried a reading,
and 60% carried range requests, each the answer to another retry. Two defects then lost what did get through:

- A packet should expire after 30 s without a next hop. It expired if it was 30 s old and had no next hop for an instant, so a route that flapped emptied a congested queue. In seed 98, 652 of 886 expired packets had waited for over 31 s at that relay.
- In queues, only an age of four smoothed round trips proved a loss. That estimate stays near a minute long after the queues have drained, so an answered probe repaired nothing.

**Fix.** A retry, or a newer copy of a status or request, replaces its original in a relay's queue. The 30 s count from the last time that a packet had a route. An answer to a segment that was sent 20 s later proves a loss.
Both seeds then completed their refills, in each of the three builds that were tried. The three changes were not measured apart.

**Open.** 7019789 now misses an adoption, in a cluster with interference, an overload and seven thieves. That is not new: with ten radio seeds, its first 107 s miss one in 3 runs before these changes and in 4 after.
In a trace, the late cluster had its own pump, and links of 8 to 14 dB to the rest. Interference of 7 dB broke most of their exchanges on channel 0.
The pump found the channel congested at two thirds of its transmissions and clear at 2%, and congestion forbids searches of channel 8. The cluster got its first order after 37 s, and then had several more to catch up with.
No fix was tried, because searches on a congested channel [have slowed a busy cell](../second-control-channel.md) before. `test_overloaded_field_is_refilled_without_a_loop` is its expected failure.

**Cost.** A relay compares each packet with its queue. An insider can forge a newer copy, and so destroy a packet that has waited for 1 s at an honest relay. It could already redirect that origin's reverse path.

**Tests.** `test_overloaded_pump_is_refilled_before_the_scenario_ends`, `RetryReplacesItsDelayedOriginal`, `DelayedPacketSurvivesABriefLossOfItsRoute` and `AnswerProvesALossSoonAfterTheQueuesHaveDrained`.
