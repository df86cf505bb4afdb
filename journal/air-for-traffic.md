# Routing under the district's load

**Problem.** After an order, the district sent four times as many beacons as before it. Route checks and path searches each took as many hops as the readings, without an attacker.
A failed pump's readings reached its standby on one chain of relays. Temporary counters recorded the cause of every beacon, check, search and request.

All fields have `gfsk-1m` and 15% loss unless stated. A figure for several seeds is their geometric mean.

| Field | Content |
| --- | --- |
| Edge | 800 nodes on 4.8 x 2.5 km, with the pump at one end, and 200 readings a second |
| Cell | The 4,555 nodes of the district's pump 3, with a rotation |
| Failover | 2,400 nodes and 3 pumps with the events of `district_tenth_year`, and a reading every 12 s |
| Quarter | 25,000 nodes and 14 pumps around pump 1, with the same events |

## Each change's gain

| Change | Field, seeds | Before | After |
| --- | --- | --- | --- |
| The short beacon interval only beside a neighbour that has not shown the key | Cell, 1: beacons in the 40 s from 10 s after the order | 23,000 | 11,400 |
| A backlog follows the drain cost, which includes the queue | Edge, 8: reading p99 | 13.2 s | 7.8 s |
| A loaded relay searches only at a suspect link | Edge, 8: hops of searches | 6,000 | 530, with the first rule below |
| Salts and flags for each pump, and long routes flag only the second relapse | Failover, 1: hops of checks in 10 s of the backlog | 9,000 to 15,000 | 150 to 750 |
| A request moves a route by at most 4 transmissions | See [the bug](bugs/request-turns-relays-around.md) | | |

The first four took the cell's p99 from 5.5 to 4.6 s and its slowest reading from 39 to 9 s. The failover field's pumps took 365 readings a second instead of 300.
Those two runs also had fewer link queries and smaller confirmations.

**Beacons.** The whole factor of four was one rule: every node used 8 s for 128 s after a state change. I had expected noise in the metric, and the number of pumps.
Those caused about a tenth of the beacons in a field of 64 pumps. The cost: a route that is not in use takes the new epoch at the pace of the longer interval.

**Searches.** Six failures in 0.3 s are an ordinary loss burst, one in five. The cost: a command waits 1 s instead of 0.3 s at a loaded relay that has died.
On `gfsk-2m` at 5% loss, the command p99 of 4 seeds rose from 0.62 to 0.68 s. The median current stayed at 0.115 mA.
A first rule waited if the neighbour had just been heard, which also delayed commands in quiet areas. The kept one, by load, gave 1,200 hops at 150 and at 300 readings a second.

**Checks.** In the cell, nearly every flagged packet was a chance timeout within 75 s after a salt, and each started about 25 checks.
In a failover, the timeouts towards the dead owner made the first one at the standby a relapse. The cost: a dropping relay beyond 8 transmissions, which every salt avoids, is reported 90 s later.

## Spreading

A saturated relay carries 85 packets a second, against a limit of 180. Its radio sends or receives readings for 45% of the time. Half of its requests fail, mostly because the receiver is on a data channel,
and receipts and statuses take every second request. The drain cost already led traffic around busy relays. But a backlog was limited to a quarter of a transmission above the cheapest route, so the cost was ignored just when it mattered.

| Edge field; each row changes the second | p99, s: seeds 1 to 4 | Seeds 1 to 8 |
| --- | --- | --- |
| Before | 12.1 | 13.2 |
| **The limit applies to cost plus drain cost, with 2 for each queued packet** | 8.0 | 7.8 |
| Without the queue | 9.8 | |
| 4 for each packet | | 9.1 |
| Alternates within 6 transmissions instead of 3 | | 8.6 |
| Neighbours with an older sequence number too, which can loop | | 8.9 |
| A wider tolerance, and a larger offset for each origin | | 8.9 |
| The old limit on a saturated channel | | 9.4 |
| **On a saturated channel, failures do not widen the choice; the old tolerance** (kept) | | 7.3 |

Equal runs differ by about 15%, so only the first step is certain. With receivers always on, the load comes only in beacons. Following it gave 9.4 s instead of 5.1 on 4 seeds, so that mode is unchanged.
Any alternate for a backlog gave 2.65 s instead of 2.61 at 150 readings a second.

What remains is geometry. A packet must lower its rank at every hop, so it cannot pass around a hole, or to the far side of the pump. The worst of these pumps receive from two or three neighbours.

## One budget for all repairs: not built

To bound its gain, I switched off all flags, and so all checks of packets, in two overloaded fields with 4 seeds each.

| Reading p99, s | `oqpsk-250k`, 100 readings a second | Edge, 300 a second |
| --- | --- | --- |
| With checks | 45 | 24 |
| No flags | 42 | 20 |
| No flags and no salts | 53 | 26 |
| A refused comparison pauses checks for 64 s | 46 | 24 |
| And no check while the next hop reports a drain cost of 128 | 50 | 23 |

A perfect budget would gain about a tenth, and a thief could use each of these signals. Salts help, because they spread the load. Checks and refusals are still up to half of the packet frames
while a deep overload drains. Each kind of repair keeps its own limit and backoff.

## Thieves

| Scenario | Seeds | Before: slowest reading, mean of the seeds; runs with a violation | After |
| --- | --- | --- | --- |
| `insiders_600` | 32 | 36.4 s; 16 | 36.5 s; 15 |
| `thieves_at_pump` | 4 | 31 s; 0 | 36 s; 0. The p99 fell from 12.6 to 9.9 s. |
| `sinkholes_10` | 4 | 19 s; 0 | 27 s; 1 |
| 4 sinkholes among 1,000 nodes, `gfsk-2m` | 16 | 11.5 s; 0 | 10.1 s; 0 |

The first three rows include changes of the timeouts and links. The violation was a reading of 33 s, which two timeouts of 16 s explain.
With the final limit on answers, the same 4 seeds of `sinkholes_10` gave 21 s and no violation, and 16 seeds of `insiders_600` gave 34 s and 4.

In the random seeds 1 to 200, against the code before all of the district's changes, frames fell by 7%, and the reading p99 and median current changed by less than 1%.
Seeds 98 and 188 fail in both. Seed 43, a strip of 156 hops, now has two late readings. Five builds in between passed it and three failed, so I could not name a cause.

**Not solved.** Eight blackholes among 800 nodes, up to 35 hops from the pump, delay the slowest reading by 86 s on the mean of 12 seeds. A timeout there takes about 20 s, and only one within 16 s of the last flags its retry.
With 26 s instead, it took 82 s, for 2.3 times the hops of checks.

## The quarter in its tenth year

With all changes here and those of links and failover, 180 s of traffic, and the failure at 46 s:

| Messages of living pumps | p99 | Slowest | Later than 30 s, of 125,000 |
| --- | --- | --- | --- |
| Seed 21 | 5.3 s | **69.5 s**; 46 undelivered at the end | 100 |
| Seed 22 | 2.6 s | 30.9 s | 1 |

- A sinkhole 500 m from a pump of 3,300 controllers delays the readings of its first seconds by up to 42 s, which is two timeouts of a distant controller.
- In seed 21, the standby beside the other sinkhole has full queues in its last 8 hops. Its own controllers on that side wait among the guests, which a relay cannot tell apart.
- The dead pump's withdrawal had not reached every node after 150 s. Requests for its route were then still 0.03 for each node and second. That was not traced.
