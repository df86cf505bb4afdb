# Crowds

## Problem

Random scenarios with a yard of 101 to 130 nodes in mutual range missed the adoption deadline and the
traffic deadlines, mostly on `oqpsk-250k`. Traces showed 200 to 400 transmissions a second where the
control channel carries about 120, and most of them failed. Failures closed links, lost links caused
hellos and queries, and nodes at the edge of the yard got no call through.

A crowd estimate, spaced hellos and queries, a retry delay that grows with failures, and longer
timers had each helped only in part.

## Causes

- **Unbounded key offers.** A node that overheard an offer of another key reset its coverage, round
  counter included, while its own next round was scheduled. In a crowd the rounds outlast the repair
  timer that had prevented this, so two groups with different keys kept each other sending.
- **Every node answered the same beacon** if it showed another key and few sessions.
- **The estimate expired with the node's own beacons**, which are more frequent under congestion,
  when fewer are received. This was found by reading the code, and not measured separately.
- **Forged hints.** Three revoked thieves kept about 120 statuses a second going in seed 48, although
  each node stayed within its own limit.

## Experiments

All runs are `fieldmesh sim --random SEED`, one per seed and variant. The scenarios are chaotic: a
difference of one failing seed is noise. "Adoption" is the sum of each seed's longest `adoption_s`,
which includes time that a node spends cut off.

Seeds 18 48 50 59 66 81 86 97 114 173 176 233 237 242 280 456:

| Variant | Failing seeds | Adoption | Calls |
| --- | --- | --- | --- |
| Before | 9 | 2,145 s | 7.8 M |
| Few answers per beacon, one pending hello, one announced offer wakes the crowd | 8 | 1,586 s | 5.6 M |
| All changes that were kept | 5 | not summed | not summed |

Seeds 97 242 280, with receivers always on, before the offer fix:

| Attempts per call, backoff window | Failing seeds | Calls |
| --- | --- | --- |
| 4, 8 slots | 2 | 1.66 M |
| 1, 32 slots | 2 | 1.15 M |
| 2, 64 slots (kept) | 1 | 1.18 M |

The intended single mechanism was a per-node airtime budget: a token bucket that failed calls and key
offers drain in proportion to the crowd, which holds back all of a controller's frames. Seeds 50 86
97 176 233 242 280 456:

| Variant | Failing seeds | Adoption |
| --- | --- | --- |
| Before the offer fix: budget and request spacing | 6 | 1,345 s |
| Before the offer fix: budget alone | 7 | 878 s |
| Before the offer fix: a pause that grows with failures, and request spacing | 6 | 956 s |
| Budget and request spacing | 5 | 488 s |
| Budget alone | 6 | 1,120 s |
| Budget alone, failures at half the cost and offers free | 2 | 433 s |
| Request spacing alone (kept) | 3 | 374 s |

The budget was a wrong guess. With strict priorities, the highest source used all of it and starved
the answers and data behind it. That exposed the offer bug: seed 242 sent 35,822 offers. The mildest
budget was no clear gain over request spacing and would delay data, so it was not committed.

Four more variants were tried on seeds 48 50 86 114 176 233 before the offer fix, when 5 of them failed.
None was kept: calls two sample windows longer (4 failed), a beacon delay of 700 ms per unit of
excess (5), 2.5 times the request spacing (4), and a third of the answers per beacon (4).

The slower expiry and the hint limit were measured only together with other changes.

With congestion control in the forwarder and the transport, on seeds 50 66 86 176 233 242 280 456, no
further variant was clearly better:

| Variant | Failing seeds | Of these, for adoption | Calls |
| --- | --- | --- | --- |
| As kept | 2 | 0 | 1.49 M |
| Beacon delay of 600 ms per unit of excess | 4 | 2 | 1.52 M |
| Three times the hint interval | 2 | 0 | 1.48 M |
| No `congestion_delay` | 2 | 1 | 1.72 M |

## Result

At commit 2636d8a, which includes that congestion control, 56 of the 61 yard seeds up to 500 and 32
of the first 36 cluster seeds pass every check, and none misses the adoption deadline. Sixteen of the
yard seeds were used for tuning. Yard seeds 86, 98, 166, 233 and 475 and cluster seeds 49, 113, 118
and 246 fail `traffic_flows`; 166 also fails `eventual_delivery`. The margin is small for a yard in
low power on `oqpsk-250k`: seed 176 missed the adoption deadline with small parameter changes.

`standin_1000.toml`, seeds 1 and 2, before and after the crowd changes:

| Power | Last adoption (s) | Frames per node | Median current (mA) |
| --- | --- | --- | --- |
| Low, before | 1.37, 2.41 | 1.93, 1.69 | 0.178, 0.177 |
| Low, after | 2.24, 1.84 | 1.72, 1.84 | 0.178, 0.177 |
| Always on, before | 0.26, 0.21 | 1.47, 1.53 | 5.00, 5.00 |
| Always on, after | 0.23, 0.23 | 1.47, 1.49 | 5.00, 5.00 |

## Half-open links

In seed 166 the pump evicted a controller that was a false positive of its neighbour filter. The
controller kept accepting the pump's beacons and sending to it, and the pump's full table refused a
new session, so the link dropped packets for the rest of the run. Such a sender now gets a hello that
may evict another link, and the seed passes. With this change, these of the same 97 seeds fail:
49, 86, 113, 118, 242, 246.

## Measuring the channel

About 1% of random scenarios still failed, nearly all of them yards and clusters on `oqpsk-250k`. A
trace of every transmit request showed 1,200 to 1,500 calls a second for 150 successful exchanges.
Each failure was read as a broken link, and caused queries, detours, searches, route requests and
end-to-end retries. `CrowdMeter` could not see this: clusters of 35 nodes are below its threshold, and
it reads low after a mass boot.

The share of first carrier senses that are busy separates the cases: 2 to 5% on `standin_1000.toml`,
and 45 to 60% in the failing seeds. `ChannelMeter` averages it.

One change at a time, before the meter, on 38 hard seeds (10 failed, 13.9 M calls):

| Change | Failing seeds | Calls |
| --- | --- | --- |
| A crowd never sleeps (an upper bound; 4.7 mA instead of 2.6) | 7 | 8.6 M |
| No searches in a crowd | 7 | 11.3 M |
| Longer end-to-end timeouts | 7 | 13.6 M |
| No queries on suspect links | 8 | 12.3 M |
| Three times the request spacing | 8 | 12.2 M |
| 2.5 times the beacon delay | 8 | 12.9 M |
| No confirmations (an upper bound) | 5 | 10.8 M |
| 5 sufficient sessions instead of 12 | 5 | 11.9 M |

No single source dominates, because the others fill the channel. With the meter, on 28 hard seeds.
"Adoption" is the mean of each seed's longest time from being connected to holding the key, and
"margin" the mean of its worst delivery time minus the deadline, limited to -99 to 60 s:

| Variant | Failing seeds | Adoption | Margin | Calls |
| --- | --- | --- | --- | --- |
| Before | 8 | | | 14.4 M |
| No searches, detours or suspicion queries; refusal backoff kept; phases from any fresh beacon | 6 | | | 10.4 M |
| Also request spacing and end-to-end timeouts by channel delay (base) | 2 | 26 s | -54 s | 9.2 M |
| Base, pausing after every frame except those for keys | 6 | 24 s | -28 s | 9.3 M |
| Base, awake for 4 s after each congested access (4.1 mA instead of 2.6) | 4 | 22 s | -56 s | 7.7 M |
| Base, backoff between repeated calls and longer sample extensions | 3 | 26 s | -60 s | 7.8 M |
| Base, prompt retries for handshake answers and mismatched links (kept) | 4 | 24 s | -49 s | 10.1 M |
| The same, no `congestion_delay` (kept for crowds and for traffic) | 3 | 25 s | -64 s | 10.8 M |
| The same, traffic backs off like other frames in a crowd | 5 | 20 s | -36 s | 9.1 M |
| First commit | 2 | 20 s | -45 s | 11.0 M |
| That, shorter series of calls (kept) | 2 | 17 s | -45 s | 9.4 M |
| That, slower beacons, updates and route requests (kept) | 1 | 19 s | -45 s | 11.0 M |
| That, slower confirmations and polls of a refusing relay | 2 | 21 s | -48 s | 10.7 M |

Pacing all traffic was the wrong guess again: a few relays carry the whole crowd, and an equal share
starves them. We also expected wrong sample phases to explain most failures. They explain 12% of aimed
calls; the rest are collisions. Alternating traffic with control frames, no repair statuses in a crowd
and fewer hellos from nodes without links gave nothing measurable.

## Nodes that a rotation leaves behind

The remaining adoption misses were single nodes. In seed 3350, a query to the one working neighbour
waited 40 s behind the retries to blocked ones. In 40208, replayed beacons of distant nodes drew five
long hellos each, which jammed the only bridge. In 5576 a node heard one beacon in 90 s and gave up
after two hellos. On 28 seeds with slow adoption:

| Variant, cumulative | Failing seeds | Adoption |
| --- | --- | --- |
| Before | 4 | 32 s |
| Working links first | 3 | 30 s |
| Ignored hellos are spaced | 1 | 28 s |
| A lagging node tries harder | 3 | 24 s |

On 99 fresh yards on `oqpsk-250k`, staying awake for a congested handshake took adoption from 11.1 to
10.0 s, and lagging to 9.0 s. The first raises the median current of these runs by 11%. A lagging node
that beacons sooner and asks for more answers gained nothing.

In an overloaded yard (seed 59), key exchanges had fewer attempts and longer retry delays than the
traffic that they competed with. Giving them the same took adoption from 20 to 16 s on 28 hard seeds,
and changed nothing on 90 ordinary yards (7.9 and 8.0 s). A backoff window four times as wide for
traffic gave 14 s, but made the traffic later.

Seed 3751 has a node whose only links are weak and end at the edge of an overloaded yard. One hello in
20 arrived, their backoff allowed 15 a minute, and a reply had two attempts. Both now persist.

In seed 1584 only one end declared a weak link silent. It got no route update when the link recovered,
and lost the next five beacons. A retraction is now answered.

At commit e9438f0, the 77 yards and low-power clusters on `oqpsk-250k` among seeds 1 to 2,000 pass. So
do 41 of 43 seeds that had failed, all of which were used for tuning; 59, 3887 and 6237 also depend
on the corrected overload check. Seeds 4639 and 11544 fail `traffic_flows`. In 4639, a long chain of
clusters with forged acknowledgements drains its backlog at 2 packets a second.

[Link probes](link-probes.md) replaced the lagging state, and have the later experiments.
