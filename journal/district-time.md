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

## After

Commit 7ec8c028. Each change's own gain is in its entry: [statements](statements-and-clock-echoes.md), [the overlay](overlay-records.md), [confirmations](aggregated-confirmations.md), [links](link-air.md),
[routing](air-for-traffic.md) and [the failover](failover-of-a-large-cell.md). The limits of the last two phases are lower, because a frame holds more confirmations.

**`district_100000`**, seed 8301:

| Phase | Limit | 50% | 90% | Last | Computing | Sending | Waiting, and for what |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Key adopted | 0.55 | 1.42 | 2.19 | 2.57 | 3% | 2% | Asleep 55%, other nodes 23%, hold timer 6%, key 4% |
| Confirmed at its pump | 0.65 | 2.02 | 3.00 | 14.4 | 3% | 2% | Asleep 40%, other nodes 39%, hold timer 5% |
| Answer at each pump | 1.39 | 17.0 | 19.0 | 19.7 | Below 2% | Below 2% | Other nodes 88%, asleep 6% |

**`district_tenth_year`**, seed 7101, cut off 45 s after the order:

| Phase | Limit | 50% | 90% | Last | Computing | Sending | Waiting, and for what |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Key adopted | 0.63 | 1.95 | 2.63 | 5.81 | 5% | 2% | Asleep 36%, order 21%, other nodes 18%, key 8% |
| Confirmed at its pump | 0.72 | 2.65 | 3.94 | 5,025 missing | 5% | 2% | Other nodes 39%, asleep 24%, order 14%, key 6% |

Its last key waited 2.3 s for a repair. 39 s after the order, the sampled pump still lacked the results of 17 running pumps, which was not traced.

| Thousands a second | Cold start, 10 to 20 s | Before the order | The 10 s after it | 40 to 50 s after it | Tenth year, the 10 s after it |
| --- | --- | --- | --- | --- | --- |
| Hops of readings, and of their repeats | | 53; 0.2 | 55; 1.9 | 53; 0.3 | 55; 17 |
| Hops of confirmations | | | 22 | | 22 |
| Hops between pumps | 1.9 | 0.7 | 14 | 1.2 | 6.5 |
| Hops of route checks | 0.8 | 0.02 | 0.5 | 0.05 | 1.3 |
| Hops of handshakes, keepalives, probes and control segments | 193 | 1.7 | 3.3 | 2.1 | 78 |
| Requests for receipts | 28 | 60 | 86 | 65 | 77 |
| Requests for link statuses | 48 | 9.1 | 62 | 7.8 | 242 |
| Requests for route updates | 270 | 1.1 | 6.8 | 4.1 | 23 |
| Beacons | 28 | 2.9 | 104 | 6.2 | 108 |

### The steps

`district_100000`, seed 7101, one run each. Each row includes those above it.

| Commit | Adds | Last confirmation | Answer | Reading p99 | Late |
| --- | --- | --- | --- | --- | --- |
| d79490c0 | | 22.1 | 88.6 | 9.1 | 141 |
| 18902a46 | Aggregated confirmations; fewer statuses, beacons, searches and checks | 6.0 | 81.0 | 3.7 | 1 |
| a965ad38 | Statements; timeouts that follow the round trip; up to 16 samples at busy relays, which was later undone | 4.4 | 9.9 | 2.2 | 0 |

### Alternating with 0.4.0

Commits ff148ba6 and 4f266c83 on an idle machine, seeds 9301 to 9303. The second still has the 16 samples.

| Field | Figure | 0.4.0 | After |
| --- | --- | --- | --- |
| `full_40000` | Last adoption, s | 1.51, 1.04, 1.16 | 1.12, 1.08, 1.00 |
| | Answer, s | 2.92, 2.98, 3.04 | 2.21, 2.02, 2.00 |
| | Slowest reading, s | 2.7, 3.1, 3.0 | 2.1, **4.8, 5.4** |
| | Current, p50; p99, mA | 0.415; 0.72 | 0.381; 0.65 |
| The district at a third of its distances, 11,111 nodes | Answer, s | 7.8, 7.2, 7.8 | 3.7, 4.6, 4.7 |
| | Current, p99, mA | 1.10, 1.19, 0.97 | **2.00, 2.05, 2.02** |
| `synchronized_failover` | Slowest reading, s | 196, 124, 167 | 87, 84, 90 |
| | Late messages | 750, 7, 567 | 0, 0, 0 |

At 7ec8c028, the same seeds of `full_40000` adopt in 1.05, 1.08 and 1.42 s and answer in 2.42, 2.02 and 2.08 s, and the slowest reading takes 3.1 s. `steady_40000`, seed 1401, draws 0.105 mA at p50 and 0.35 mA at p99.
The doubled current with 64 close pumps was not traced; relays that stay awake for results are the suspect.

### What stands in the way

| Target | Measurement | To try |
| --- | --- | --- |
| No late reading | Single readings take 25 to 30 s, at a p99 of 2.3 s. | A lost packet waits for a timeout that follows the loaded round trip. |
| The tenth year's 120 s and 60 s | On seeds 8402 and 8403, 338 and 111 of the failed pump's 40,000 readings take over 120 s, and 18 and 9 other messages over 60 s. Those go to a standby and to pump 3, each beside a sinkhole. [Seed 8602](campaign-at-the-limits.md#larger-fields) is worse. | Pacing that sees a late sector of the standby's own cell; a split of the guests by load |
| `full_40000` in 2 s | The last confirmation comes at 1.4 to 1.5 s, and its result takes 0.5 to 1.0 s. It crosses the field during the route refresh, at 6.5 ms a hop instead of 3.4. | A cheaper refresh. A later one would delay the recovery from a sinkhole. |
| The cold start | It is unchanged, and takes two thirds of a run's wall time: 270,000 route updates a second. | |

## The late confirmations

**Question that needs a second machine.** What do the last controllers of seed 8301 wait for? One cell of 4,700 nodes does not show it: in 25 rotations, its last confirmation came after at most 2.4 s.
One machine with 32 cores repeated that run with a trace of each batch and ping, for 9 minutes.

They were [controllers in a failover](bugs/guest-confirms-late.md), which confirmed only with their next reading. Every other pump had its result after 4.4 s.
Before that fix, seeds 8301 to 8303 answered in 19.7, 17.5 and 24.1 s, and the guess was a regression since a965ad38. It was none. With the fix, seed 8301 answers in 10.4 s.
