# How a pump's statement reaches the others

## Problem

In the district the last result took 38 s for 283 hops. On a strip of 48 pumps, the version lists of direct links filled the channel for good. The overlay also had to carry a second, short kind of record.

**The limit.** Each pump must receive 63 statements, two to a frame. A hop between awake relays takes about 5 ms at 1 Mbit/s, with its cryptography and one backoff. The overlay's longest path has about 400 hops, so that is 2 s.

All figures are simulated. Unless stated, each is one run of seed 1. Other layers changed meanwhile, so compare only within a table.

## Trees or a flood

The first guess was that subscriptions were the trouble, and that a flood over few short links would be simpler and faster. [That design](overlay-flooding.patch), which applies to bacee513, links a pump to each near one
that fewer than two of its peers are nearer to. It needs no long link and no distances, and one dead or stolen pump delays nothing.

| The district with its distances divided by 4 | Links | Hops of one rotation's results | `lockout_s` |
| --- | --- | --- | --- |
| **A tree for each pump** | About 140 | 34,000 | 5.6 |
| The flood | 205 | 220,000 | 6.0 |

Computed from the positions, the flood should have taken three times the hops. But noisy costs added links, and most results crossed each link both ways, because a link takes about as long as the difference between two arrivals.
The load then slowed every hop. The trees' tail turned out to be 63 full frames at one link's pace, which packing halves. So the trees stay.

## Repairs that fall under congestion

| Change | Evidence |
| --- | --- |
| A direct link waits in proportion to its hops, is a source of last resort, and ends unless it delivers. Versions that only serve repairs wait four times as long. | The strip, 135 s after the restart: lists took 46 hops a second instead of 308. The two changes were not measured apart. |
| First offers and changed subscriptions wait N x 10 frame times | The strip's busiest 10 s of the cold start: lists took 175 hops a second instead of 373. With N x 30 they took 131, and the first round was no shorter. |
| A silent peer is queried with expedited packets | A test only. No simulated link was seen to time out under load. |
| A record is not repeated while others are acknowledged; a long link has a larger window | Not measured alone. The district's first round still ends 100 s after the start. |

**A failure:** a slower pace for pumps that share a channel. With 128 pumps, the first round had not ended after 120 s.

## The hop

A line of 45 km by 1 km has 3,000 nodes and 36 pumps, at 1 Mbit/s and 15% loss. Each pump sends a statement 1.5 to 8 s after each of 3 orders. The rows add up.

| Relays | Mean hop while the mesh is awake; after it, ms | Hops of empty packets a second |
| --- | --- | --- |
| Before | 8.9; 14.9 | About 1,000 |
| An empty packet wakes its path for 4.5 s instead of 1.5 | 8.8; 12.1 | About 150 |
| For 3 s, and results go first | 8.9; 13.2 | |
| **Bursts of at most 2, and 25 frame times between a link's segments** | 8.0; 10.9 | |
| Not kept: next hops without the drain cost | 8.4; 10.1 | |
| Not kept: one attempt with half the backoff, in place of that | 7.0; 13.4 | |

The product has 20 frame times, and sends no empty packet while the mesh is awake. One rotation of the district took 1,600 hops of those, against 30,000 with statements alone and 190,000 before.
The single attempt gained nothing at 5% loss (7.1 against 7.4 ms, over 14% more hops), where a failure is usually a busy neighbour.

## The tail

The slowest statements were not lost. They waited 4 to 6 s at a pump that had missed a subscription, until it had marked them overdue. The receiver now keeps the time: it asks the first link that lists what its source has not delivered.

| The line; 108 statements | Time to the last pump: median, 90%, slowest, s | Hops |
| --- | --- | --- |
| Before | 2.3, 3.3, 8.8 | 43,800 |
| Requests at the first listing | 2.3, 3.4, 4.6 | 42,500 |
| **That, and the later offers above** | 2.3, 3.0, 3.4 | 38,800 |
| Instead, [the last 8 that a pump awaits take every link](overlay-last-results-flooded.patch) | 2.3, 3.0, 3.9 | 59,500 |

That patch applies to 18902a46, and `X_A=8` selects it. The first row is of an earlier commit; four variants of the relays on that commit had a slowest statement of 9.6 to 13.8 s.

## Twelve pumps

[This patch](overlay-rivals.patch) applies to ff0ad119. `X_D` selects the rows below, and `X_C=1` turns the single attempt off. The field has 10,000 nodes, and the times are of the last 3 of 4 rotations.

| A result takes | Hops of 4 rotations | `lockout_s` |
| --- | --- | --- |
| Every link, as before | 36,800 | 1.58, 1.58, 1.62 |
| Every link, with the 6 nearest pumps | 114,700 | 1.66, 1.66, 1.64 |
| Every link, and the route to each pump | 61,200 | 1.56, 1.50, 1.54 |
| **Its tree, and the route to each pump** | 29,300 | 1.48, 1.50, 1.52 |

With 40,000 nodes the last result crosses about 132 hops instead of 189. Four rotations of seed 3 gave 2.39, 2.14, 2.12 and 2.10 s, of which 0.7 to 0.95 s were that path.

## What stands in the way

- **40,000 nodes.** A result's hop takes 6.5 ms, but 3.4 ms in a quiet mesh. It travels during the route refresh, so strobes meet busy neighbours. Delaying only the pump's first refresh beacon gained nothing,
  probably because the beacon that shows its key starts the refresh anyway. A real delay would keep a revoked sinkhole's routes for longer.
- **The district.** With an order 150 s after the start (seed 7102), the answer took 11.8 s, and a hop 14 ms. Without the changes to the relays and the tail, a later order on seed 7101 took 10.6 s. So **no gain of those changes was shown at full size.**
  The slowest paths passed the largest pump, which had 231 segments to send within about 4 s, hardly any with two statements, and queued each for 1.3 s.
- A link therefore now packs until the radio has sent its previous segment. With 128 pumps at 250 kbit/s, that gave 43 s instead of 50. On the strip it gave 41, 39 and 42 s against 27, 39 and 43 (seeds 1 to 3). It was not compared in the district.
- By computation, a higher weight for busy pumps only moves the transit to the next largest, and lengthens the longest path by 5%. It was not built.
- With 128 pumps, 40% more first summaries arrive than are needed, because two links each take themselves for the source. Lists are 30% of a rotation's segments, and their entries could be half as long.
