# Calls on a control channel, frames on data channels

**Problem.** A pump must receive 111 readings a second, and 222 for headroom. On one channel, relays
around it are hidden from each other, and a 1 ms frame is destroyed by any overlap.

| Option | Result |
| --- | --- |
| One channel, with aggregated receipts | Built. 3,333 nodes at 111 a second: reading p50 23 s; 1,792 overdue. |
| A receive channel per node | Not built. Hidden terminals remain at the pump, and a broadcast needs one copy per channel. |
| An 8-byte call on channel 0, then the frames on a random one of 15 | Built and chosen. The same run: p50 0.07 s, p99 0.18 s. |

The call also does two other jobs. Repeated, it is the wake-up of sampled listening, and a refused
call is backpressure that costs 0.2 ms.

## Detours

5% of the time a link drops everything, for 200 ms on average, so half of all 15-hop paths meet a
burst. Upward there is usually another feasible neighbour. Downward there is one reverse path.

| 3,333 nodes, seed 1 | Reading p99 | Slowest command |
| --- | --- | --- |
| Wait for the link | 0.53 s | 1.06 s |
| Detour through a common neighbour | 0.18 s | 0.12 s |

## Sampled listening

The first version drew 0.27 mA at the median and delayed readings by 42 s (p99, 500 nodes). Calls
that searched a whole interval for a neighbour of unknown phase jammed the control channel.

| Change, cumulative | Median, p99 current | Reading p99 |
| --- | --- | --- |
| First version | 0.267, 1.07 mA | 42 s |
| No links below 10 dB unless needed; rare probes of silent ones | 0.193, 0.66 mA | 16 s |
| Beacons reveal the phase; few nodes announce offers | 0.158, 0.27 mA | 0.39 s |

On 3,333 nodes at full load, seeds 1 and 2, one change at a time:

| Change | p99 current | Other effect |
| --- | --- | --- |
| 32 ms interval | 0.447, 0.514 mA | Median 0.165 mA; reading p99 1.7 s |
| 41 ms | 0.506, 0.540 | Median 0.158; the relays beside the pump congest |
| 20 ms | 0.487, 0.511 | Median 0.197; reading p99 0.9 s. We chose 23 ms. |
| 32 ms, no spreading over next hops | 0.460, 0.542 | Reading p99 up to 9.7 s |
| 32 ms, four times the weight on load | 0.477, 0.527 | Longer paths cost more than balance gains |
| 23 ms interval | 0.450, 0.482 | |
| 23 ms, no backoff before an aimed call | 0.436, 0.462 | Kept |
| 23 ms, no wider guard for the first failures | 0.440, 0.458 | Kept |
| 23 ms, skip a sample after a failure | 0.434, 0.460 | Kept |

We expected load-aware routing to solve the 99th percentile. It gives 0.02 mA, because the rings
around a pump have few nodes however evenly they share.

## Receipts

One receipt frame per reading costs a relay half as much again as the reading. All runs: 3,333 nodes in
low power, 70 s of traffic.

| Release rule | Receipt frames | Problem |
| --- | --- | --- |
| Whenever the pump's queue was last empty 3 s ago | 94,000 | A busy pump's queue is never empty |
| Every 6 s, separately per first hop | 85,000 | Traffic is spread over parents, so a relay gets many small groups at different times |
| Every 6 s, all together; relays hold briefly | 42,000 | Seed 12, where one relay carries 72 packets a second, overflowed its queue 2,704 times; reading p99 81 s |
| The same, paced per next hop | | Reading p99 4.7 s on that seed |
| The same, every 4 s (chosen) | | 2.1 s |

We first blamed that seed on collisions at the relay's samples and let busy relays sample two or four
times as often. It barely helped there (p99 86 s to 81 s), but on seed 3 it cut p99 from 8.4 s to 1.7 s,
so it stayed. Less random spreading with twice the weight on load then took p99 current from 0.447 and
0.432 mA to 0.410 and 0.418 (seeds 2 and 6).
