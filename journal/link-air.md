# The air that links take

## Problem

At 1 Mbit/s and 15% loss, the district sent as many statuses as readings, 14 times more after 2% of its nodes restarted, and a hop of a reading took 80 ms.
Temporary counters named the cause of each status and each lost link, and what the receiver was doing at each strobe. The fields were:

| Field | Nodes | Load |
| --- | --- | --- |
| Loaded | The 800 nearest nodes of one of the three largest cells, mostly on one side | 160 readings a second, or 320 to 400 as an overload |
| Restart | 2,000, with 20 pumps | A rotation, then the failure of a pump and the restart of 2% |
| Steady | 3,333, at 2 Mbit/s and 5% loss | 111 readings a second |

Figures are single runs unless stated. Equal designs differ by about 4% in the mean hop time and the throughput, and by 15% in the p99.

## Statuses

Each status took 2 to 5 requests, and each query an answer.

| Cause | Change | Status requests a second |
| --- | --- | --- |
| Any unanswered strobe caused a query 12 s later | Only an acknowledged packet needs an answer. Lasting failures make a link suspect anyway. | Loaded: 633 to 174 |
| [The warning of a restart renewed itself](bugs/restart-warning-lasts-for-minutes.md) | It carries the restart's age | Restart, 40 to 80 s after the order: 5,150 to 780 |
| That warning crossed each link several times | Once per link, and a status in either direction counts | Restart, the first 10 s: 10,700 to 5,560; the next 30 s: 3,700 to 1,140 |
| It reached every node within 15 hops | A node with 9 working links subtracts 5 from the radius | 5,560 to 4,930. The gain after a single restart should be far larger, and was not measured. |
| The nodes that missed a neighbour's beacon all queried it at one sample. 51% of those first attempts were answered, against 86% of others. | A random delay | Not measured alone |
| The key's repair used links below 10 dB, whose missing beacons made them look like bridges | Other neighbours' filters count, and such a link is skipped unless its end is at risk | 1,500 nodes, a rotation every 8 s, 2 seeds: 980 to 620 |

Skipping all links below 13 dB gave 390, and was not kept: 24 rotations cannot show its cost to the last adopter of 40,000 nodes.

A shorter radius could leave a routing loop. We ran 144 fields of 150 nodes, in which 6 or 12 restart and most of their neighbours stop hearing them.
With the warning ignored, 10 had a loop of 30 s. With the shorter radius none had.

Nearly all links that were lost without a restart had 7 or 8 dB, and really do lose most frames. The good ones were lost to the congestion of the warning's own queries:
in the restart field, 23 links a second before these changes, and 0.8 after.

## The time of a hop

**The limit** is about 17 ms: half a sample interval, the exchange and the sealing. With receivers always on, the loaded field takes 21 ms a hop, and without loss 36 ms.
So sampling costs more than the loss does. Senders at one sample collide, and each failure costs another interval.

| Change, cumulative; seed 1 of two cells | Hop, ms | Reading p99, s |
| --- | --- | --- |
| The first row above | 75, 70 | 3.3, 3.1 |
| A relay doubles its samples from a load of 24, and again for each doubling, up to 16 times. A search of channel 8 waits for 3 s of failures. | 52, 53 | 2.2, 2.4 |
| A sleeping sender skips a sample for which it cannot wake in time | 54, 51 | 2.2, 2.3 |
| A strobe that has missed its sample is not sent. 14% of those were answered, and the others counted against the link. | 47, 51 | 1.8, 2.1 |
| Failures before a pause expire, if the neighbour was heard in it | 47, 48 | 1.8, 2.1 |

The samples alone took another variant from 59 to 43 ms, and having no searches alone gave 67 instead of 74 ms.
A search keeps its sender from all other frames for 0.6 s, and one that succeeds makes both ends leave channel 0 for a part of the time. The field had 11,400 such visits a second without any jam, and 1,400 afterwards.
The price is that a link under interference which is too weak to sense finds channel 8 about 2 s later.

**The limit of 16 was a mistake, and is 4 again,** from a load of 48 instead of 192. At 8 or 16 samples, the visit to channel 8 before one sample overlaps an earlier one. The failures then start
more searches, and so more visits. Random scenario 43, a strip of 156 hops, had 75,000 visits a second and messages that took 139 s. Its backlog lasted over a minute longer in each of four builds with 16 than in two with 4.
With 4, `lossy_edge_pump` has 50, 49 and 54 ms a hop, and a p99 of 2.0, 2.2 and 2.4 s. The other figures here were measured with 16.

| Set aside | Result |
| --- | --- |
| Busy relays never sleep | 52 instead of 59 ms, which is less than more samples gain, for 6.3 mA |
| The next hop whose sample comes first; a cost for a recent failure | 80 and 75 ms instead of 72. A busy relay has only one feasible neighbour in a quarter to a half of its choices. |
| Longer paths and detours also in a backlog | 63 instead of 74 ms, but 12% more hops in an overload, and no more throughput |
| One strobe per sample; four; wider gaps; listening for 1.5 ms after an exchange | Within 7% |
| No carrier sense before a sample | 82 instead of 72 ms |
| No backoff after a failure; three times the backoff | 134 and 90 ms instead of 74 |
| Three times the backoff for receipts | 63 ms, but [late receipts cause retries](air-around-a-pump.md#causes) |
| Packets do not join a burst that the radio holds | 95 instead of 72 ms |

These were constants or conditions of a line each, so no patch is kept.

**Wrong guesses.** We took the statuses after the fault for probes of the dead pump's route; the restarts caused them. We planned a channel of its own for each busy relay.
But with receivers always on, removing all interference from the control channel only took a hop from 21 to 17 ms.

## Result

The later build includes that day's changes to routing and timeouts.

| Run | d79490c0 | dec1f3ca |
| --- | --- | --- |
| `lossy_edge_pump`, seeds 11 to 13: a hop, ms | 97, 97, 93 | 55, 48, 51 |
| Its reading p99, s | 4.5, 5.0, 4.0 | 2.7, 2.0, 2.4 |
| Restart, seed 2: status requests a second, 0 to 10, 10 to 40 and 40 to 80 s after the order | 10,800; 6,100; 6,500 | 3,900; 810; 620 |
| Its median current, mA | 1.13 | 0.69 |

On six seeds of the steady field, the p99 current was 0.364 to 0.403 mA at d79490c0, and 0.343 to 0.374 mA some commits after dec1f3ca. The median stayed at 0.095 mA.
One of two runs at dec1f3ca itself had 0.419 mA, with frequent visits to channel 8, probably for the same reason as scenario 43.

On 82 random scenarios, frames fell by 6 to 13% and no run had a violation; they exclude those that take over 8 s to simulate. The slowest adoption changed by +3% (error 7%) in low power on the fast profiles, and by +20% (11%) with receivers always on.
Single runs move by 10 s in both directions with any change, and one that waits for a killed node causes most of that mean.

## What stands in the way

- **An overloaded pump takes about 270 readings a second** from one side, against its limit of 420. Six in ten attempts still fail there, and most strobes for the pump find it on its data channel.
  No backoff window or attempt count gained more than 4% on 3 or 4 runs; the best were 4 slots and 8 attempts towards a pump. The senders would have to learn when the pump is free.
- Receipts have one path, so they retry through each loss burst. They make 40% of the requests in a loaded cell.
- Statuses have no budget as a share of the channel. Their causes were removed instead, and those that can wait are spaced by the channel delay as before.
