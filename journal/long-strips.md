# Long strips on the slowest profile

## Problem

At `4645989`, 33 of seeds 1 to 20,000 failed. Fifteen were strips in low power on `oqpsk-250k`, most
with 440 nodes and about 200 hops. A hop took 70 to 100 ms under load, so a round trip took 30 to 40 s.
A first reading needed 2.5 round trips, and one lost packet cost another 60 to 70 s. Recovery may take
120 s. Two of five calls between relays got no answer.

## Method

As in [forwarding](forwarding.md#method-for-the-rest): shorter deadlines, a random level of each option
per run, and a regression with one term per seed. The first set is 1,900 runs on 46 such strips. The
second is 4,000 runs on those and on the failures and near misses of all layouts. Effects are changes
of log(1 + late messages), with a standard error of about 0.03.

| Option | Strips | All layouts | Decision |
| --- | --- | --- | --- |
| Early messages even if a repeated reply shows an older state | -0.06 | -0.03 | Kept, for states that the controller has held |
| The backoff counts the callee's present sample interval | -0.08 | -0.03 | Kept |
| Half the backoff after traffic | -0.13 | -0.12 | Kept. A quarter gave -0.16 and -0.12. |
| Half the route estimate in the longest timeout | -0.11 | -0.13 | Kept. A quarter gave -0.02, and 10% more current. |
| Calls last 3 or 4 windows | -0.08 | -0.01 | No |
| Two attempts per aimed call | -0.04 | | No: the median latency rose by 6% |
| Sampling 8 times per interval | -0.02 | | No |
| Keepalives 50% rarer | +0.09 | | No, although they are half of the load |
| A shorter first hello timeout, a smaller search budget, later discards, other detour thresholds | Within the error | | No |

## Keeping busy relays awake

The currents are of one pump's field of 3,333 nodes at full load on `gfsk-2m`, 4 or 5 seeds.

| A relay sets the backlog flag | Late messages | p99 current, mA | Highest current, mA |
| --- | --- | --- | --- |
| With 6 packets queued, as before | | 0.32 to 0.36 | 2.2 |
| Always, from 12 packets a second | -0.38 | 0.41 to 0.49 | 5.5 |
| With 2 packets queued, from that load | -0.22 | 0.36 to 0.53 | 4.4 |
| If both ends relay 12 packets a second | -0.27 | 0.33 to 0.36 | 5.5 |
| If both ends relay 24 (kept) | -0.21 | 0.33 to 0.36 | 3.2 |

The first two woke the busy relay's lightly loaded neighbours, and doubled the number of sites that
need a solar panel. Requiring the load at both ends wakes only relays that need one already.

## Timers of the transport

3,500 runs on the 78 seeds of 1 to 14,000 that still missed the shorter deadlines.

| Option | Effect | Decision |
| --- | --- | --- |
| A restarted pump searches for controllers instead of waiting for their keepalives | -0.17 | Kept |
| A pump repeats a command 5 times, not twice, before it falls back to a request | -0.13 | Kept |
| A pump's timeout is capped at 1.5 recent round trips, not 3 | -0.08 | Kept |
| A controller repeats a reading 8 times, not 3 | -0.14 | No: it exceeds the tested bounds on retransmissions |
| Earlier promotion of discardable retries | +0.10 | No |
| A pump's window after a timeout, its probe delay and its longest timeout | Within the error | No |

A failing seed passes under any perturbation about 40% of the time, so an option that often has no
effect on a run looks better than it is. The table above has that bias. The next one, of 4,500 runs on
149 seeds, shifts the first beacon of each run at random instead. Without that shift, opposite
changes of one threshold both showed -0.2.

| Option | Effect | Decision |
| --- | --- | --- |
| No path notices beyond a route cost of 40; none at all | -0.07; -0.14 | The limit is 24. On seed 15138 they were over half of the packets that reached the pump. |
| Discardable path notices | -0.04 | Kept |
| Links are suspect after 3 s on slow hops | -0.07 | Not built |
| Relays stay awake for each other from 12 packets a second | -0.04 | No: 11% more current |
| Every second hello retry is not discardable; an urgent request for a route of half the cost | Within the error | No |

## Routing loops after a restart

Seeds 741 and 12601 kept a loop for 30 s. A restart erases a node's feasibility distance, so it can
select a descendant that still holds its old advert. That descendant drops the link after six
unanswered queries, but on a 7 dB link each loss burst restarted the count. A link in use now has one
liveness interval to answer, so outside a crowd no advert outlives its sender's restart by more than 28 s.
