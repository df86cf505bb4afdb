# The busiest relay, and the drain cost

**Problem.** At 85575bd the busiest relay of `steady_40000` drew 1.75 mA on the median seed and 2.45 mA
on the worst, against a target of 1.5. That is the worst of 120 pumps, which ordinary seeds of one pump
rarely show. We ranked 600 seeds of one pump's cell (3,333 nodes, 6,124 x 8,165 m, 300 s) by the delivery
probabilities of the pump's links, and tuned on the lowest 12: 1556, 1598, 1400, 1553, 1397, 1439, 1584,
1591, 1142, 1486, 1590 and 1210. Figures are in mA: the mean of the seeds, and the worst in brackets.
Means differ by about 0.05 between equal runs. The alternatives were temporary switches and were not committed.

## The floor

A linear program over the usable links within six hops minimizes the highest current, at 19.6 uC per
transmission, 8.9 uC per reception and 0.09 mA when idle. It omits receipts and loss bursts. It gives 0.33
for the median pump, 0.57 to 0.66 for eleven of the twelve, and 0.95 for seed 1556, which has four neighbours.

| The busiest relay of seed 1598 at 85575bd: 39 packets a second | mA |
| --- | --- |
| Transmitting | 0.75 |
| Listening; it was held awake for 17% of the time, which alone costs 0.86 | 1.44 |
| CPU | 0.04 |
| Total; floor | 2.23; 0.64 |

Four of that pump's seven neighbours carried nearly everything. Only a relay's children saw its load, and
many had no other feasible next hop.

## Propagating the cost

Putting the load into the route's cost would need adverts, which are 32 s apart, and ranks never rise
within a sequence number. So the cost travels in the answer to each strobe, and only selects among
feasible next hops. That lengthens the answer by one byte.

| Variant | Busiest | Median |
| --- | --- | --- |
| 85575bd | 1.96 (2.65) | 0.0916 |
| 64 per doubling of the load above 72, or the next hop's cost less 6 if that is higher | 1.52 (1.95) | 0.0918 |
| And a full burst holds its receiver awake for 4 ms instead of 29 | 1.44 (1.84) | 0.0918 |
| And no load sets the backlog flag at once: the reference for the next rows | 1.47 (2.02) | 0.0919 |
| Without the next hop's cost | 1.85 (2.62) | 0.0916 |
| The load omits retries | 1.49 (1.93) | 0.0918 |
| Never four samples per interval | 1.44 (1.81) | 0.0919 |
| Longer paths are also allowed during a backlog | 1.48 (1.97) | 0.0919 |
| 128 per doubling | 1.30 (1.77) | 0.0927 |

A cost that reaches far raises the median, probably because reports of different ages scatter the paths
and fewer receipts share a frame. The next table has the bounded curve 255 x (1 - 82 / (load + 10)), adds
the next hop's cost, and holds no node awake for a refusal.

| Variant | Busiest | p99 | Median |
| --- | --- | --- | --- |
| Less 12 per hop | 1.24 (1.60) | 0.285 | 0.0920 |
| Less 8 | 1.21 (1.62) | 0.265 | 0.0926 |
| The maximum instead of the sum | 1.21 (1.58) | 0.271 | 0.0919 |
| The cost of loads below 32 propagates too | 1.20 (1.63) | 0.236 | 0.0956 |
| The same, less 16 (chosen) | 1.20 (1.59) | 0.245 | 0.0930 |

We took the square root of the curve's ratio, which gave a median of 0.0924 and tells low batteries apart.
A threshold of 56 took an ordinary pump's busiest relay from 0.94 to 0.81, did nothing for the hard ones,
and put 13 instead of 11 relays under five years.

A sender also counts its own retries at its own overload cost. Without that, it left an overloaded relay
for a weak link, and the reading p99 of `lossy_chain_full_load` was 6.0 s instead of 4.8 s on 24 seeds.
That figure's tail is long, so the difference is weak evidence.

## Time held awake

A relay that refused a flow stayed awake for 0.65 s. In the steady state, every such refusal that we
logged was one of receipts.

| Variant, on 5 or 6 of the hard seeds | Busiest | `command_burst`: command p99 | Lossy chain: reading p99 |
| --- | --- | --- | --- |
| Awake after a refusal | 1.44 (1.95) | 5.0 s | 5.8 s |
| Not awake (chosen) | 1.19 (1.31) | 5.8 s | 5.6 s |
| And every backlog sets the flag, which holds for only 8 ms | 1.20 (1.32) | 18 s | 23 s |
| The same for 33 ms | 1.31 (1.48) | 18 s | 12 s |
| Instead, a loss burst restarts the backlog's timer | 1.35 (1.57) | 16 s | 5.5 s |

The rows have partly different seeds. One short hold would have replaced three rules, but a saturated chain
needs the long one.

## Command latency

We expected that choosing next hops by their sample phase would help most. But the upward and downward
waits of a link add up to one interval, so it only moves time from commands to readings. A trace of each
hop showed 13 ms for the first attempt and 9 ms for retries. The slowest commands had waited up to 0.7 s
in the middle of a detour, whose second link the source cannot judge.

| Variant: 4 commands a second to uniform targets, 8 to 16 ordinary seeds | Command p99 | Reading p99 |
| --- | --- | --- |
| The middle of a detour waits | 0.88 s | 0.63 s |
| It returns the packet after 3 failures (kept): the reference for the next rows | 0.80 to 0.82 s | 0.62 s |
| A detour after 2 failures | 0.78 to 0.82 s | 0.62 s |
| Up to half a transmission for a long downward wait | 0.80 s | 0.63 s |
| Up to a whole one | 0.79 s | 0.66 s |
| Two more strobes for every unicast | 0.75 s | 0.57 s |
| Two more for downward packets only (kept) | 0.69 s | 0.62 s |
| Four more | 0.69 s | 0.61 s |

More strobes for all raised the p99 current from 0.248 to 0.256. The kept changes left it as it was.

## Result

Seeds 701 to 710 at 5e37a01, which also has bursts of 8 frames, against seeds 601 to 610 at c193c77.

| Worst seed | Before | After |
| --- | --- | --- |
| `steady_40000`: median; p99; busiest | 0.098; 0.273; 2.45 | 0.098; 0.252; 1.32 |
| Its controllers under five years | 210 | 138 |
| Its reading and command p99 | 0.68; 0.91 s | 0.60; 0.69 s |
| `steady_lossy`: p99 | 0.454 | 0.372 |
| `steady_synchronized`: p99 | 0.320 | 0.277 |

We had suspected the cold start in `steady_lossy`. Its p99 relays were in fact held awake for 0.10 to
0.12 mA. Seed 1556, one pump in 600, still draws 1.56.

## The minute after a rotation

At 635eb41, on 9 seeds of `full_40000`, that minute's reading p99 was 0.75 to 0.84 s against a target of
0.78, and its command p99 0.74 to 0.82 s, and once 0.96, against 0.86. Beacons are four times as frequent
then, and so are collisions.

| Upward packets strobe for two more periods | One pump's reading p99 in that minute, 6 seeds | `command_burst`: command p99, 10 to 16 seeds |
| --- | --- | --- |
| Never (kept) | 0.71 s | 3.8 (6.2) s |
| Always | 0.61 s | 6.7 (11.2) s |
| Only to a relay with a load below 48 | 0.67 s | 6.1 (12.9) s |
| Not on a congested channel | | 6.5 (10.6) s |
| Not if they are expedited | | 5.2 (10.5) s |

Each variant takes `command_burst` past its 10 s on some seed. We did not find out why.
