# Aggregated confirmations

**Problem.** A pump signs its result after its last confirmation. In the district, that came 22 s after the order, and the key after 2.6 s. With 40,000 nodes it came 0.8 to 0.9 s after the key.

All figures are simulated. A temporary build logged every request and packet of one cell, and forked after the warm-up, so that the variants of one table start from the same state.
The *small cell* has 3,333 nodes at 2 Mbit/s and 5% loss, and the *large cell* 4,700 at 1 Mbit/s and 15%, with its pump off the centre and paths of up to 50 hops.
Times are seconds from the hand-over. 99% of the nodes have the key after 0.42 s in the small cell, and 0.7 to 0.9 s in the large one. Other layers changed between the tables.

## What the trace showed

| Observation in the large cell | Size |
| --- | --- |
| A late batch waited for the merge timer at most relays. | 50 ms a hop, against 4 ms for a lone packet |
| Batches queued behind readings at the pump's neighbours. | Up to 2 s at one relay |
| Full batches travel in bursts of 8, which each relay receives whole before it sends them. | 35 ms a hop |
| The pump takes about 280 frames a second, of which 157 are readings. | 181 batches need 1.5 s |
| The key's last repair came before the route refresh, whose beacons should make it needless. | 14 requests for statuses per node |

So volume is latency: shorter holds alone cannot reach the target.

## Each change

Seed 1, two rotations each. The small cell's figure is the 99.9th percentile, because one node of that seed has a single marginal link, and takes up to 2.5 s in every variant.

| Each row includes those above it | Small cell | Large cell, the last |
| --- | --- | --- |
| Before | 1.28, 1.17 | Over 7, twice |
| No spurious repeats of readings | 1.26, 1.26 | Over 7; 6.2 |
| Batches are expedited, and merged in the queues instead of by a timer | 1.16, 1.10 | 4.6, 4.5 |
| Holds of at most 0.15 and 0.3 s, instead of 0.7 and 1.0 s | 0.98, 0.94 | 4.1, 4.7 (99.9%; holds by the subtree's height) |
| **XOR of the tags in groups: 85 controllers in a frame instead of 26** | 0.73, 0.72 | 2.7, 3.0 (99.9%) |

With short holds, 1 to 4 controllers were lost in 4 of 24 rotations, and over 100 in another. A sender under the drawn key had met a next hop with only the final one, or more than 4 frames had reached a next hop before its key.
So a batch now waits for the final key, and the first ping follows a stall of 0.1 s instead of a fixed 2 s. About one rotation of the large cell in ten then still lost a batch, to [a late key](bugs/packets-lost-at-the-key-front.md) or a lost session, and the pings took 1 to 3 s.

| Seed 2, large cell, mean of 4 rotations | The last confirmation |
| --- | --- |
| The above, and the short beacon below | 2.71 |
| Expedited packets go first, instead of in turns | 2.41 |
| Readings take no longer paths under load while the mesh is awake | 2.19, without one rotation that lost a batch (4.5) |

Other layouts, seed 5, three rotations each, from the last key to the last confirmation:

| Layout | d79490c0 | After |
| --- | --- | --- |
| 1,000 nodes, receivers always on | 0.69 to 0.87 | 0.14 to 0.20 |
| 1,000 nodes, 30% loss | 1.05 to 1.32 | 0.28 to 0.72 |
| A strip of 15 km, 1 Mbit/s, 15% loss | 1.36 to 1.54 | 0.45 to 0.51 |
| 800 nodes at 250 kbit/s | 3.3 to 3.5 | 2.0 to 2.2 |
| A yard of 300 nodes | 0.38 to 1.24 | 0.01 to 0.53 |
| 1,500 nodes, a sinkhole is revoked (one rotation) | 0.78 | 0.32 |

## Stalls at one relay

With 40,000 nodes, the last confirmation still came after 1.33 to 1.93 s in five rotations (seed 4411), though 90% were in after 1.2 s. Three cells showed why:

- An offer or a status held a relay's radio for up to 0.5 s. Its backoff window had grown to 1,024 slots, and each batch that arrived restarted it.
- A relay with one feasible next hop and no common neighbour waited out each loss burst, although another neighbour had a path of its own.

| 8,600 nodes, 3 pumps, 2 Mbit/s; 12 rotations each | The last confirmation, mean |
| --- | --- |
| Before | 1.16 |
| Only windows of at most 64 slots while the mesh is awake | 1.11 |
| Only detours through a loop-free alternate | 1.11 |
| **Both** | 1.07, and 1.06 in 28 rotations |

One late key accounts for 0.05 s of the first row, and 0.04 s of the third.

## Results

| Field | d79490c0, seed 7101: key; 90%; last confirmation | c3b9e85e, fresh seeds |
| --- | --- | --- |
| `full_40000` | 1.26; 1.73; 2.09 | 1.00 to 1.06; 1.15 to 1.20; **1.31 to 1.38** in four rotations. In a fifth, one node adopted after 1.65 s and confirmed after 1.77 s. |
| `full_40000`, seed 7101, at 35e9d61e | | 0.98 to 1.10; 1.16 to 1.22; **1.34 to 1.36** in four rotations, and 1.60; 1.16; 1.76 in a fifth |
| A quarter of the district, two rotations | Not run | 1.3; 1.9 to 2.0; **2.5 and 2.6** |
| `district_100000` | 2.61; 5.44; 22.1 | At 18902a46, before the priority and these two changes: 2.40; 3.60; 6.04 |

**What stands in the way.** The last confirmation follows the key by 0.3 s with 40,000 nodes: 0.05 s of hold, and 20 to 35 hops of 10 ms, of which half are retries. In 4 of 15 rotations, one node gets the key 0.4 to 0.6 s late.
Earlier commits have such rotations too. The short beacon leaves a sleeping node fewer statuses, and may have lengthened them: that was not compared on equal seeds.
In smaller fields, such a node had few links, or was sending a beacon while the wave passed, and waited for the last repair. A third kind was searching channel 8, which it now does not do during a wave.

## What a thief gains

A wrong tag used to spoil only itself, and now invalidates its group. A group of 12 ids is closed, so each forged group spoils at most 11 others, and only on the thief's path. The pump pings them.
A thief could already drop what it relays, and use up any controller's 16 checks with 128 bytes. One group for the whole frame gave 0.75 and 0.68 s in the small cell, so the bound costs nothing measurable.

A pump rejects a group with a repeated id, whose tags would cancel each other. The encoding cannot express one.

One sum for the whole cell, with a sketch of the missing ids, would make every batch tiny. It was not built: a lost link acknowledgement duplicates a packet, and one wrong tag would spoil all.

## The aftermath

| Large cell | Status requests | Beacons | Mean route cost afterwards |
| --- | --- | --- | --- |
| Before; 6 s, seed 2, two rotations | 64,000, 71,000 | 61,000, 29,000 | 22.6, 22.1 |
| **One short beacon shows the key** | 32,000, 35,000 | 64,000, 57,000 | 21.8, 22.0 |
| Also a tolerance of a sixteenth of the cost in the route refresh | 49,000, 45,000 | 32,000, 21,000 | 23.3, 23.6 |
| Instead, corrections wait 160 ms and are sent once | 40,000, 45,000 | 37,000, 37,000 | 23.4, 22.7 |

In the small cell that beacon takes the requests from 15,600 to 5,800, for 2,300 more beacons (4 rotations). The refresh stays as it was: half as many beacons leave the routes 5% longer, and the confirmations no faster.
A reading of the first 7 s now takes 2.4 to 4.1 s at p99, and 2.2 s without a rotation.

## What failed

`aggregated-confirmations.patch` selects the variants of the first table's upper rows, with the forking build, and applies to ca7ff1ea.

| Variant | Result |
| --- | --- |
| Holds by the height of a relay's subtree, learned from hop counts | 1.02 and 0.92 s in the small cell, against 0.93 and 0.89 s for holds by route cost, which need no state |
| A hold of 30 ms for all | No faster than 150 ms near the pump, and 10% more hops |
| The route refresh starts after the confirmations | No gain in the small cell, and five times the statuses. It would also prolong a sinkhole's false routes. |
| The last repair skips neighbours whose offer was overheard | A quarter fewer requests in the large cell. But anyone can forge an offer. |
| Receipts keep their long hold after a rotation | No difference in 4 rotations |
| The short beacon after half a reply timeout | It meets the confirmations: 0.04 s more |
