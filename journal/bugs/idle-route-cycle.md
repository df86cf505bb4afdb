# An unused route could stay on a cycle

**Found by** the random campaign, in seed 782646.

**How it showed.** A relay restarts while one of its children cannot hear it, and selects a descendant of that child. The
next hops form a cycle until the child notices the dead link: at its first packet, or after 320 s.

**Cause.** The restarted relay has lost its rank, and an idle link was never verified. The stale link has no session, so
no packet can follow the cycle, and no cost rises.

**Fix.** A node queries any next hop that it has not heard for 17 s, and the queries end the link within 12 s. In 30 seeds of the
test's scenario, no cycle lasts 30 s; all 6 did before. On a congested channel or in a dense layout the limit grows with the beacon
interval, because the queries would add to the contention. That case is **open**: beside a yard of 80 nodes, a cycle lasts 30 s in 7 of 20 seeds.

**Second fix.** A weak link outlasts the 12 s of queries, and 18 of 300 seeds kept a cycle. The router now discards the adverts of
a next hop after those 12 s, and leaves the link to its own timers. None of the 300 fails. In 160 paired random seeds and 60 with `--moves`,
no run fails, and the median current changes by less than 0.5%. In the test's scenario it rises by 1%.
At the [edge of an overloaded yard](adoption-deadline.md), 67 of 144 nodes adopted late instead of 57, which is within the error of 12 seeds.

**Attempt at the open case.** With a limit of 17 s whatever the contention, none of the 20 seeds fails. In 14 random yards the p99 of the readings rose by
17% (standard error 15), and the median current did not change. That does not exclude a regression in yards, which already miss deadlines, and very dense
layouts were not measured. So it was not kept.

**Cost.** Settled beacons are 32 s apart, so each idle next hop takes about one query in that time. With 600 nodes and 12 pumps,
the median current rises from 0.089 to 0.099 mA, and the 99th percentile from 0.115 to 0.121 mA.
At 250 kbit/s with 6 to 12 pumps, an independent test measured a median that is 30 to 38% higher.

**Other options.**

- A limit of 14 s for every link that was recently used cost 0.014 mA.
- A request for a new sequence number after each boot. After a mass restart, that is a [route storm](../route-storms.md).
- Ranks on flash. They change too often for its endurance.

**Third fix: queries only after a restart.** Those queries were most of what several pumps cost. We first blamed the summaries between pumps, wrongly.
With 12 routes, a node has about five distinct next hops, and nearly all are idle.

| Seed 1, 400 controllers a pump, 200 s | Median, mA | p99, mA |
| --- | --- | --- |
| One pump | 0.093 | 0.241 |
| 12 pumps | 0.116 | 0.280 |
| 12 pumps, no summaries at all | 0.115 | 0.276 |
| 12 pumps, with `RestartWatch` | 0.095 | 0.257 |
| One pump, with `RestartWatch` | 0.090 | 0.251 |

Only a restart makes a cycle, and the restarted node's new next hop is on it. So the warning travels from there along the next hops, in 4 spare bits of a status,
and each node that gets it queries its next hops at once. That does not wait for a timeout, so it also closed the open case beside a yard. Without a warning,
only a missed beacon causes a query. The price: a cycle of more than 15 hops can last 53 s, and a dead idle next hop is noticed 24 s later.

**Tests.** `test_loop_on_an_unused_route_ends_within_30_s`, `test_loop_on_a_weak_link_ends_within_30_s`, `test_loop_beside_a_yard_ends_within_30_s`,
`test_long_loop_in_steady_state_ends_within_30_s` and `IdleNextHopsAreRarelyQueried`.

**Fourth fix: next hops that are selected after the warning.** Seed 20 of the yard's test failed once the version number in the device reports had changed the run.
A trace showed that a node had passed the warning on, and 10 ms later selected the next hop that closed the cycle. That hop was warned 24 s later, by chance.
For 30 s after it passes a warning on, a node now also queries each next hop that it selects. A booted node needs no such rule, because each of its new sessions reports the restart.
The fault is rare: none of the seeds 21 to 260 had shown it. In the random seeds 1 to 12, 7 runs are unchanged, and the others send 9% fewer to 4% more frames. `RestartWarningTest` fails without the fix.

**Open again.** Three of 20,000 random scenarios from seed 7,000,000 have such a cycle for over 30 s: 7003033, 7018947 and 7019789. They were not traced. The expected failure is `test_loop_under_interference_ends_within_30_s`.

Protocol 8 changed the course of those three seeds, and none shows the cycle now. The five nodes of the first test show it in about one seed of six, if node 4 is jammed on `oqpsk-250k`.
The expected failure runs 60 seeds of that first.

**After the changes of links and routing for the district,** the five-node scenario under interference has no cycle in 400 seeds, against 12 at d79490c0, and the three random seeds have none. Which change ended it was not traced, and the
campaign was not repeated. Seed 7019789 now has a late refill, and is an expected failure of its own. Its scenario violates some check on 4 of 8 seeds, both before and after.

**A later campaign** of 10,000 scenarios had five cycles. [Forged beacons](forged-rank-closes-cycle.md) caused four.

## Open: a saturated yard

In seed 31002054, a yard of 170 nodes is partitioned, and 97 of them restart together. No thief is active yet.
Nodes 137 and 64 keep the restarted node 158 as their next hop, or fall back on it, with its advert from before the restart. Node 158 selects
a descendant of one and then of the other, so it is on two cycles in turn, from 50 to 85 s.

Node 158 has no new session with either, and their links to it stay ready for 31 s or more after its boot. On this channel, `Router::verify_next_hops()` adds 80 to 130 s to the
17 s of silence after which it queries a next hop, and statuses are background frames. We did not trace whether the restart warning reached the two nodes.

Nothing was changed. A limit that ignores contention is the attempt above, which may delay the readings of every yard.
The expected failure is `test_loop_in_a_yard_ends_within_30_s`. Later changes of the links shifted its seeds: only 31014922, which was not traced, shows a cycle now.
