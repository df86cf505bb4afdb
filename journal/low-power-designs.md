# Low power: sampled listening against a synchronized schedule

## Problem

An always-on receiver draws 5 mA and empties the battery in five months. The targets are 0.2 mA for
the median controller, 0.43 mA at p99, the last adoption in 10 s over 125 hops, and a p99 latency of
5 s. Sampled listening was built first. It announces each beacon, and each hop of a rotation, for a
whole interval, and we expected that neighbours that wake together could do better.

## Designs

**A, sampled listening.** Each controller listens for 0.3 ms per interval at its own phase. Senders
learn the phase and call at that instant.

**B, synchronized schedule.** Neighbours share one active window per interval.

- A beacon carries the sender's schedule clock, and a node adopts any authenticated reading ahead of
  its own. Carrier sense only delays a frame, so this rule needs no transmit timestamp. It also makes
  a restarted node join the mesh's schedule, and the older side of a heal win.
- Neighbours average their clock rates, measured from consecutive beacons.
- Beacons are sent in the window without an announcement. To find other schedules, one in 32 is
  announced, and every one while a good neighbour has been missing for 32 s.
- Only calls must fit in the window. Overheard traffic extends it, so a packet can cross several hops.
  A loaded relay opens 2, 4 or 8 windows per interval.
- A 12-byte wake frame floods up to 8 hops ahead of a new key, and offers follow between windows.

**Hybrid.** B's window carries only beacons and wake frames. For calls, each node takes 4 samples per
interval as in A, at a phase derived from its id and the shared clock.

## Results

All three are one binary: commit `0b6fe77`, which branches from `5e304c0` and was merged with
`-s ours`. There, `experiment/measure.sh` reproduces `experiment/results.txt`. In that binary A also
sends B's 14 extra beacon bytes. Settings were tuned on seeds 1 and 2 and measured on 11 to 13. B's
window is 0.8 ms and the hybrid's 1.5 ms.

The scenario is one pump's cell: 3,333 nodes, 36 to 39 hops, 111 readings a second for 90 s, and one
revocation. Ranges cover the seeds; the median current is the worst seed's. The time per hop is the
p99 adoption time over the hop count (median seed), because a few late nodes set the last adoption.

| Design | Interval, ms | Median, mA | p99, mA | Last adoption, s | Per hop, ms | Reading p99, s | Command p99, s | Seeds of 3 without a violation |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 16 | 0.231 | 0.46–0.51 | 2.8–3.4 | 33 | 0.6–2.5 | 0.9–19.0 | 3 |
| A | 23 | 0.192 | 0.45–0.48 | 2.1–3.9 | 44 | 1.2–6.3 | 1.7–36.0 | 2 |
| A | 32 | 0.172 | 0.41–0.48 | 2.6–3.4 | 58 | 2.2–44.9 | 3.7–111.4 | 2 |
| A | 48 | 0.167 | 0.46–0.57 | 3.5–3.8 | 84 | 13.7–146.7 | 18.8–149.0 | 0 |
| B | 32 | 0.231 | 1.92–2.36 | 1.4–2.7 | 29 | 0.6–115.9 | 0.9–104.4 | 2 |
| B | 48 (2 seeds) | 0.191 | 1.51–1.64 | 2.1–4.9 | 50 | 1.3–1.4 | 3.0–18.8 | 0 |
| B | 64 (2 seeds) | 0.240 | 1.61–1.70 | 3.1–70.5 | 66 | 127.9–144.6 | 133.1–144.4 | 0 |
| Hybrid | 64 | 0.328 | 0.57–0.59 | 2.0–3.8 | 35 | 0.8–4.0 | 1.1–3.4 | 2 |
| Hybrid | 96 | 0.241 | 0.49–0.55 | 2.4–3.9 | 49 | 1.3–6.0 | 2.7–45.4 | 2 |
| Hybrid | 128 | 0.207 | 0.44–0.54 | 3.2–4.1 | 71 | 2.1–58.1 | 4.4–109.9 | 2 |
| Hybrid | 192 | 0.191 | 0.47–0.58 | 4.0–7.0 | 105 | 7.5–143.9 | 20.9–146.1 | 0 |

B's runs of seed 12 at 48 and 64 ms exceeded the 120 s wall-time limit, so those rows omit the seed
that is hardest for every design. Most violations are late or undelivered messages; B at 64 ms also
missed the 60 s adoption deadline once.

![Current against rotation time; medians of the seeds, with longer intervals to the right](low-power-designs.svg)

The settings nearest 0.2 mA also ran on a lightly loaded strip of 110 to 115 hops, and through a heal
of 1,000 nodes after 150 s apart:

| Design | Strip: last adoption, s | Strip: median / p99, mA (worst seed) | Heal: last adoption, s | Heal run: reading p99, s |
| --- | --- | --- | --- | --- |
| A, 23 ms | 4.9–5.0 | 0.193 / 0.34 | 1.1–3.3 | 0.3 |
| B, 48 ms | 5.1–5.3 | 0.185 / 1.19 | 1.1–2.1 | 4.4–8.5 |
| Hybrid, 128 ms | 7.8–12.2 | 0.211 / 0.39 | 1.5–2.1 | 0.4–0.6 |

One hybrid run on the strip and one heal of B delivered messages late.

## What failed, and what each change gained

These are single runs of seed 1 on 1,000 nodes, at the full per-pump load unless stated.

| Change | Result |
| --- | --- |
| A fixed 2 ms window every 100 ms | Congestion collapse: a median latency of 33 s even at 5 readings a second |
| An 8 ms window instead | Reading p99 1.3 s at 33 readings a second, but a median of 0.62 mA |
| Averaging clock rates as well as offsets (5 readings a second) | Announcements after schedule steps fell from 178,000 to 3,000. We had blamed drift for the collapse, wrongly: latency did not change. |
| Calls of 0.3 to 6 ms, or 3 ms of listening after an exchange (33 readings a second) | The median latency stayed above 30 s |
| Extra windows from 0.75 packets a second | Reading p99 52 s; p99 current 1.55 mA |
| Extra windows from 0.25 packets a second | Reading p99 4.4 s; median 0.33 mA, p99 2.0 mA |
| 0.8 ms every 48 ms instead of 2 ms every 96 ms, with shorter calls | Median 0.33 to 0.25 mA, last adoption 4.7 to 1.9 s. We had expected long windows with several hops each to win. |
| Hybrid: wake frames 8 hops ahead instead of from key holders only | p99 adoption 2.9 to 1.1 s |
| Hybrid: 3, 6 or 10 backoff slots for wake frames (2 seeds) | No consistent difference |
| Hybrid: announcing one beacon in 32 | Costs 0.009 mA |
| Hybrid: a 1 ms window instead of 1.5 ms, with no announced beacons | Saves 0.013 mA, but the rotation was incomplete after 45 s |

## Conclusion

A stays, at 23 ms.

- B matches A's median current and rotation time, and at 32 ms it rotates fastest, but its p99 current
  is 3 to 5 times A's. A common window confines a neighbourhood's calls to about 2% of the time. Near
  a pump it must open 8 times as often, whereas independent phases spread the same calls over all of
  the time at no cost.
- The hybrid removes that contention, but its common window costs more than the announcements that
  it saves: at equal sample intervals its median is 0.02 to 0.10 mA above A's, and it rotates no faster.
- Both add risks that were not tested. An insider can advance everyone's schedule clock, wake frames
  are unauthenticated, a dead neighbour keeps beacons announced, and the node needs sub-millisecond
  timers. Neither ran on real processes, on other profiles, with restarts or through a single-link heal.

No setting met every target in this cell at that commit. A at 23 ms misses the p99 current by 3 to
11%, and 5 s of latency on two seeds of three. A longer interval does not help: 32 ms saves at most
0.04 mA at p99, and lengthens the readings' p99 on every seed.
