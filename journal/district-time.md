# Where the district's time goes

**Questions that need more than one machine.** A run of the district takes 6 to 19 core-hours and up to 30 GiB, so one machine cannot hold the runs of one comparison.

1. In `district_100000` and `district_tenth_year`, what does the last pump's answer wait for, and what takes the air?
2. Does each change that helps one cell, or 64 pumps on a small field, also help with 100,000 and 40,000 nodes, and by how much?
3. Does the final design meet its targets on three fresh seeds?

`fieldmesh sim --timing` gives the phases; [the earlier entry](where-the-time-goes.md#the-limit) says how their limits are counted. The rates come from
[temporary counters](district-time.patch), which apply to d79490c0. Times are simulated seconds from the hand-over, and shares are of all nodes' time up to that phase's 90% mark.

## Before

Commit d79490c0, seed 7101, one run each.

**`district_100000`**: 237 hops. Readings take 0.59 s at p50 and 9.1 s at p99, and 141 are late. The median current is 0.74 mA.

| Phase | Limit | 50% | 90% | Last | Computing | Sending | Waiting, and for what |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Woken | 0.16 | 1.16 | 1.86 | 2.54 | 3% | 2% | Asleep 60%, hold timer 13%, key 9%, other nodes 5% |
| Key adopted | 0.55 | 1.47 | 2.20 | 2.61 | 3% | 2% | Asleep 51%, hold timer 14%, other nodes 10%, key 9% |
| Confirmed at its pump | 0.93 | 3.12 | 5.44 | 22.1 | 3% | 2% | Other nodes 54%, asleep 21%, hold timer 7%, a sample 3%, a reply 3% |
| Answer at each pump | 1.68 | 55 | Over 78 | 88.6 | Below 2% | Below 2% | Other nodes 91%, a sample 3% |

**What the last answer waits for** is three things in a row:

| From, s | Waits for | Measurement |
| --- | --- | --- |
| 2.6 | The largest cell's last confirmation | Of its 20 s over 43 links, 9.5 s were without a usable next hop, 3.1 s unanswered strobes and 3.0 s holds. |
| 22 | That pump's summary | 38 s over 283 links, or 134 ms each against a limit of 3.6: 10.3 s for sleeping relays' samples, 9.6 s of unanswered strobes, and 6.7 s in the links' queues |
| 39 to 89 | A second round | The results arrive too late to count as fresh, so each pump challenges others. Up to 14 of 63 pumps then count as unreachable at the sampled pump, although none has failed. |

**`district_tenth_year`**, cut off 45 s after the order:

| Phase | Limit | 50% | 90% | Last | Computing | Sending | Waiting, and for what |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Woken | 0.16 | 1.16 | 1.86 | 4.76 | 5% | 2% | Asleep 59%, hold timer 9%, key 8%, order 7% |
| Key adopted | 0.63 | 1.83 | 2.46 | 4.98 | 5% | 2% | Asleep 45%, hold timer 12%, key 10%, other nodes 10% |
| Confirmed at its pump | 1.01 | 3.54 | 12.9 | 5,242 missing | 4% | 2% | Other nodes 70%, asleep 9%, a sample 4%, a reply 4% |
| Answer at each pump | 1.76 | None | | | 2% | 2% | Other nodes 79%, a sample 8%, a reply 4% |

The last key waited 1.5 s for a repair. Most missing confirmations are of the dead pump's 4,988 controllers. That pump falls silent after the order, so the true answer is "Not yet" until it
is marked as out of service. But 25 s after the order, the sampled pump also lacked the summaries of 43 running ones.

| Thousands a second | Cold start, 10 to 20 s | Before the order | The 10 s after it | 40 to 50 s after it | Tenth year, the 10 s after it |
| --- | --- | --- | --- | --- | --- |
| Hops of readings, and of their repeats | | 57; 0.8 | 61; 29 | 56; 4.3 | 61; 50 |
| Hops of confirmations | | | 27 | | 27 |
| Hops between pumps | 2.4 | 16 | 46 | 12 | 28 |
| Hops of route checks | 0.9 | 16 | 4.7 | 5.8 | 4.2 |
| Hops of handshakes, keepalives, probes and control segments | 189 | 6.4 | 8.8 | 15 | 85 |
| Requests for receipts | 22 | 70 | 95 | 81 | 82 |
| Requests for link statuses | 55 | 40 | 218 | 54 | 619 |
| Requests for route updates | 259 | 5.2 | 9.3 | 12 | 18 |
| Beacons | 28 | 3.2 | 90 | 14 | 83 |

No node is busy. They wait for each other's radios, and the rotation itself fills the air just when the confirmations need it.

## Capacity

A maximum flow over the usable links, in which every controller offers the same rate. A relay carries its measured 90 packets a second, and a pump's radio 340: a full frame and
its acknowledgement, at 15% loss. Interference between relays is not counted.

| Pump | Controllers | Readings a second | Cut at the relays | Failed: offered to the first standby; its cut | To both; their cut |
| --- | --- | --- | --- | --- | --- |
| 1 | 4,988 | 166 | 1,167 | 210; 1,348 | 298; 2,698 |
| 2 | 4,612 | 154 | 1,888 | 187; 1,079 | 265; 2,159 |
| 3 | 4,664 | 155 | 989 | 216; 1,256 | 324; 2,334 |

So the pump's radio is the limit, and not the relays: a cell takes under half of it, and a failover 55 to 64% of one standby's or 39 to 48% of two. A single chain of relays carries 90, so the load must spread over a pump's neighbours.
