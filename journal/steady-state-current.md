# Steady-state current

**Problem.** The median controller drew 0.165 mA: 0.113 for samples and 0.043 for beacons and
overhearing. The busiest relay drew up to 5.5 mA, mostly while a backlog flag held it awake.

Unless stated, runs are one pump's 3,333 nodes at full load for 150 s, and figures are means of 4 to 8
seeds, with the worst seed in brackets. Currents are in mA. Other layers changed between the tables,
so compare only within one. The alternatives were temporary switches and were not committed.

## The MAC in the core

Medium access moved into `core/mac` first, with the histories of ten scenarios unchanged. The PHY has
its own microsecond timer, because converting every step to the drifting node clock would have changed
roundings. Samples stay in the PHY, where the simulator accounts for them without events. The caller
owns the buffers. In single runs on a busy machine the simulator took from 7% less to 31% more CPU
time, 7% more at the median.

## Median

| Variant | Median | p99 | Unicast strobes |
| --- | --- | --- | --- |
| 0.1.0 | 0.165 | 0.340 | |
| All of the changes below | 0.094 | 0.271 | 2.15 M |
| Window of 328 us with wide gaps, instead of 160 us with short ones | 0.127 | 0.299 | 1.81 M |
| Beacons every 8 s instead of 30 s | 0.128 | 0.307 | 2.20 M |
| No drift estimate | 0.097 | 0.284 | 3.00 M |
| Load only in beacons, not in answers | 0.094 | 0.280 | 2.13 M |
| Short window with wide gaps | 0.092 | 0.279 | 1.91 M |

The last looks best, but a sample then misses a quarter to a third of all broadcasts. Ending a sample
at a decoded broadcast strobe saved another 0.003; ending it at any frame for another node saved
0.0004 more and was dropped. What remains is mostly wake-ups (0.040) and windows (0.032). The
interval cannot grow much: at 25 ms, the command p99 on 40,000 nodes is already 0.85 to 0.92 s.

Short gaps had two costs that we did not foresee.

- No unicast fitted between them, which an existing test showed. A blocked sender now starts at the
  very end of a broadcast strobe, and the broadcaster then widens its next 4 gaps.
- With 30 pumps among 500 nodes, the cold start collapsed for good, at a median of 4.1 mA. Each
  triggered beacon was three frames with a strobe each; unicasts failed, and the failures triggered
  more beacons. 500 random scenarios had not shown it. We first blamed the expiry of adverts, wrongly.

| 500 nodes, 30 pumps | Seeds of 8 that finished within 25 s of wall time |
| --- | --- |
| A wide window on a congested channel, or always | 1 |
| Wide gaps on a congested channel (kept) | 6 |
| Each frame, not each table, counts against the trigger limit (kept) | 8 |
| Both kept changes | 8, with a tenth fewer strobes |

1,500 nodes with 30 pumps still drew a median of 2.5 mA 55 s after the cold start, on one seed. Before
the short gaps they drew 1.1 mA, with as many packets. With wide gaps for all broadcasts they drew 0.23,
so the frames of a multi-frame beacon now always have wide gaps: 0.24 mA, on 3,333 nodes too.

## Relays

The load is in packets per 4 s, and costs are in sixteenths of a transmission.

| Cost of a next hop's load | p99 | Busiest |
| --- | --- | --- |
| The load below 32, then none, as in 0.1.0 | 0.271 (0.295) | 1.91 (2.65) |
| The same, rising again from 96 | 0.272 (0.296) | 1.50 (1.63) |
| The same, rising from 64 | 0.286 (0.306) | 1.38 (1.65) |
| The load, without a step | 0.335 (0.357) | 1.07 (1.57) |
| None below 64 | 0.348 (0.375) | 1.24 (1.74) |

We chose a rise of 1.5 from 72. On 40,000 nodes and 5 seeds that gave a median of at most 0.099, a
p99 of 0.278 to 0.292 and a busiest relay of 1.51 to 2.74. No variant met both relay targets.

Years until the first battery is empty, in 10 fields:

| Cost | No panels | 4 panels | Fields that reach 5 years with them |
| --- | --- | --- | --- |
| With the step; load divided by the charge | 3.2 (1.6) | 4.4 (2.7) | 4 |
| With the step; divided by its cube (chosen) | 3.1 (1.6) | 5.1 (4.4) | 7 |
| Without the step; divided by the charge | 3.6 (1.8) | 5.2 (4.3) | 5 |
| Without the step; divided by its cube | 3.2 (1.7) | 5.0 (3.8) | 4 |

Projections end at 6 years. With panels, no field had lost 1% of its controllers by then. Spreading
is better for a farm without panels, but misses the p99 target.

## The backlog flag

At 20% loss the p99 first rose, from 0.53 to 0.61: each loss burst leaves a backlog, whose flag held
the next hop awake for 0.65 s.

| The flag holds a relay awake | p99 at 20% loss | Cost |
| --- | --- | --- |
| Always | 0.61 | |
| Never | 0.43 | Runs sent up to twice the packets, probably in a longer cold start |
| After 0.4 s of backlog, and a full burst only for 4 ms | 0.42 | Reading p99 on the lossy chain 9 s instead of 5 s |
| After 0.4 s, or at once under congestion or from a load of 192 (chosen) | 0.49 | 7.6 s instead of 5.5 s there, with more late messages |

The chain is at its capacity, and its tail varies by a factor of two between sets of seeds. Before
any of these changes its reading p99 was 3.7 s.

## 100,000 nodes

At 5e37a01 the median of `steady_100000` was 6% above that of `steady_40000`. We suspected the adverts of
30 pumps, but a settled beacon is one frame with either count, and changes triggered almost none. A third of
all beacons came from nodes that stayed at 8 s because a neighbour had been silent for 128 s. Nearly all
those links had 6 to 9 dB and were silent by chance, and nodes have more links with more pumps.

A partition delays a key only if the state has changed, and the side that has the new state knows that. So
a weak link now counts only if it has not been heard since the last change had time to spread.

| Median | `steady_40000` | `steady_100000`, 2 seeds | Difference |
| --- | --- | --- | --- |
| Every silent link counts | 0.0976 | 0.1033, 0.1039 | 5.8%, 6.4% |
| With the change (47637b3) | 0.0930, 3 seeds | 0.0964, 0.0966 | 3.6%, 3.8% |

Other commits lie between the rows. Alone, on 10,000 nodes with 30 pumps, the change took the beacons at
8 s from 44% of all to 1%. Counting a boot as a change kept more than half of them. After a 10-minute
partition of six nodes across a 260 m gap, the slowest of 329 heals took 7.6 s before and 7.1 s after.

[The busiest relay](drain-cost.md) has its own entry.
