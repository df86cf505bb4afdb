# One scheduler and one neighbour monitor

## Problem

Each failing seed had added a rule. Six triggers probed a link, ten sites wrote its state and re-entered
other modules, two meters were read at about 50 sites, and `Mesh` held the scheduling. Liveness needed a
beacon every 8 s.

## Design

`TransmitScheduler` owns both meters, the order of sources, contention, backoff and one spacing for all
requests that can wait. `NeighborMonitor` has one phase and timer per neighbour, queries only links in
use, and has absorbed `LinkProber`. Link changes are queued events.

Ratios are geometric means against ea10695 on paired random seeds, of each run's worst time plus 1 s.
"Dense" is the runs with more than 28 neighbours per node. Later rows include other layers' changes.

| Version | Seeds | Adoption | Traffic flows | Dense: adoption, flows | Failing (ea10695) |
| --- | --- | --- | --- | --- | --- |
| The two classes alone (731bb7a) | 3,000 | 1.00 | 1.01 | 1.11, 1.08 | 3 (1) |
| With the [recovery fixes](rotation-recovery.md) and the wake wave | 2,000 | 1.02 | 0.90 | 1.05, 0.98 | 2 (1) |
| With half the spacing, and seven rules off | 3,000 | 1.02 | 0.90 | 1.01, 0.97 | 1 (1) |

Three spacings had become one, which slowed dense layouts until it was halved.

**The wrong guess** was that one owner would mean less code. `link/` grew from 2,392 to about 3,580
lines. About 600 of them came from `epoch/`, and some from drift estimation. About 30 sites still ask the
scheduler whether the channel is congested or dense ([since reduced](campaign-margins.md#rules-without-a-gain) to 20).

## Each rule off alone

300 random seeds each, at 2de5b11. The path repairs also ran on 60 fields of 700 nodes in low power,
whose busiest relay is killed. With everything on, 16 of those take over 2 s and 4 over 4 s.

| Off | Random seeds | Over 2 s, over 4 s | Decision |
| --- | --- | --- | --- |
| Search | Flows 1.07 | 52, 43 | Kept |
| Tunnels | No change | 23, 13 | Kept |
| Failure evidence | No change | 24, 3 | Kept |
| Alternate next hops | No change | 19, 6 | Kept: reading p99 0.53 s instead of 0.42 |
| Detours | No change | 14, 3 | Kept: 0.73 s |
| Updates on a gained or lost route | Formation 1.39 | 13, 3 | Kept |
| Probes | Adoption 1.06 | | Kept; they cost 8% of these runs' frames |
| Background spacing | Dense frames 1.21; 2 missed adoptions | | Kept |
| Retry offset; extra handshake attempts under congestion | No change | | Removed |
| Weak fallbacks, shortcut updates, the next request target | No change | 16 to 18, 3 to 4 | Kept for their tests |
| Links for a routeless neighbour, answers to outdated beacons, bridge probes, epoch hints, stalled links, hello throttle, priority windows | No change | | The same |

"No change" is within about 5%, the noise of 300 seeds. The last two rows address cases of 1 seed in
thousands, which these samples cannot see. Five of those rules were deleted, with no loss on 3,000 seeds.
They returned because each has a deterministic test of a real fault, and rarer beacons make those faults
last longer. Their gain on fresh seeds is unproven.

## A depot of 1,000 nodes

Beacon strobes alone take 80% of the control channel, because the density meter saturates at about 160
nodes. Once traffic starts, retries collide: one trace had 162,671 attempts and 1,176 successes in 30 s.
The runs have 100 s of traffic, and all but the first row have drift estimation.

| Variant | Seeds | Adoption, median and worst, s | With late messages |
| --- | --- | --- | --- |
| ea10695, 150 s of traffic | 5 | 44, 46 | 5 |
| No rule for this density | 4 | 18, 44 | 4 |
| Beacons 200 s apart | 4 | 19, 59 | 4 |
| 16 times the backoff | 4 | 13, 20 | 4 |
| Both | 10 | 6.1, 10.0 | 3 |
| Both, and few links that are all for routes | 4 | 18, 20 | 4 |
| Slow beacons, and no node sleeps (5 mA instead of 0.45) | 4 | 5.5, 7.0 | 2 |
| Both, and no eviction of a link in use (kept) | 20 | 6.8, 10.3 | 8 |
| The same after 9e7e570, which asks another neighbour for an order at once | 16 | 5.3, over 110 | 6 |
| That, with 8 times the key timeout | 16 | 5.7, 40 | 6 |
| That, without repeated wake strobes | 16 | 27, 60 | 11 |
| That, with 1 to 3 s after a failed order request | 16 | 10.3, 12.7 | 0 |

Only authentic beacons make a layout very dense. Replays of 180 nodes' current beacons still can.

## Hellos

A sweep over 16 signal strengths had 16 budgets, or 8 certificate checks a second. One more budget bounds
the sum at 1, and a wrong certificate in a known name costs none. Two forged hellos could exchange the
nonces of a live link and so replace its session. A reply now names its sender's session under its tag.

## Routing rules off alone, after the renewal and the expanding search

Change in the worst time plus 1 s, in percent, with its standard error, at 1732915. The lost relay is the busiest of 1,500 nodes.

| Off | 1,000 random seeds | Their requests and updates | A lost relay, 64 seeds | Decision |
| --- | --- | --- | --- | --- |
| A route request shortens the suspicion timeout | -2.4 (1.1) | -3.7 | +2.6 (4.6) | Kept |
| A new request target is asked at once | -1.4 (1.0) | -6.4 | +2.6 (2.0) | Kept |
| Two delays for a changed cost's beacon | +0.3 (1.3) | +0.5 | +2.8 (8.2) | Deleted |
| Shortcut updates | 0.0 (0.7) | -1.0 | -3.2 (3.3) | Kept |
| Weak fallbacks | -0.2 (0.9) | -0.9 | 0 | Kept: the slowest reading rose by 1.5 (0.7) |

With all four deleted, `relay_killed` took 0.93 s instead of 0.95 s on 64 seeds. But five children of a dead relay
that have only a long bypass then took 8.1 s instead of under 1.5 s, so the first two returned. Without shortcut
updates, a relay of `lossy_chain_full_load` missed every beacon under load and stayed on a marginal link for 22 s, on
1 of 160 seeds. Means over 1,000 seeds cannot justify deleting a rule for such a tail.
