# Packets were lost at the front of a new key

**Found by** full-size simulations. In `district_100000`, single readings that were sent within a second of the order took 29 to 35 s. In `full_40000`, one
lost batch of confirmations delayed the answer to 3.5 s.

**Cause.** The radio acknowledges a frame before its node can tell whether it has the key. The node keeps the last 4 such frames, and the sender forgets them. Two cases lost a packet:

- It travelled under the drawn key, to a relay that had got the final key first. That relay never gets the drawn one.
- A relay that the wave had missed went on accepting packets, until its query told each sender.

**Fix.** A packet for a neighbour that has not shown the sender's key is kept until a link confirmation lists it. That leaves out expedited packets, which cross nearly every link at that
time, and which wait for the final key instead. A relay refuses packets from its first frame under an unknown key until it has the key, for at most 2 reply timeouts.

In 8 rotations of one cell of 4,700 nodes at 1 Mbit/s and 15% loss, the readings that never reached the pump fell from 9 to 1. That one's cause is not known. Both rows had the refusal,
whose own gain was not measured. The lost batch of `full_40000` was not reproduced, so it may have had another cause.

**Cost.** About 0.5 link confirmations for each node and rotation. A forged frame can make a relay refuse packets for 0.5 s once a minute.

**Tests.** `ForwarderTest.KeepsAPacketUntilConfirmedIfItsNextHopHasNotShownTheKey` and `WakeWaveRepairTest.RelayThatLacksTheKeyRefusesPacketsInsteadOfDroppingThem`.
