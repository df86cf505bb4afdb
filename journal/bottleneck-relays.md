# Bottleneck relays on the slowest profile

## Problem

At `06a17fe`, 18 known `oqpsk-250k` seeds missed a delivery deadline without an overloaded pump. After
a mass restart, 440 controllers need about 2,900 packets through every cut of a strip. Counters per
relay showed that the narrowest cut carried only 20 to 25 a second. In 16 seeds a thief forged
acknowledgements, and its neighbours spent 20 to 35% of their time sending confirmations: two per burst,
because the first was built when the burst's first frame arrived.

Meanwhile relays discard retries, so a packet that is really lost waits for the end of the congestion
and then for a timeout of 25 to 50 s. Up to 7% of the downward packets were lost.

## Method

Factorial runs as in [forwarding](forwarding.md#method-for-the-rest), with a random shift of the first
beacon. A failing seed takes 10 s, and 200 runs resolve only 2 s of lateness. Twelve saturated strips
of 60 nodes, half with a forger, take 1 s each. The table has their change of log(mean latency), from
three sets of 500 to 900 runs, with a standard error of 0.03.

| Option | Effect | Decision |
| --- | --- | --- |
| An arriving packet cancels and joins a partial burst | -0.17 | Kept |
| The same, then waiting for further frames | -0.07 more | No: 4 s and 2 s later on the failing seeds |
| A backlog is confirmed after the airtime of 4; of 16 frames | -0.04; -0.09 | 16 |
| Confirmations travel with packets | -0.03; -0.12 with that delay | Kept |
| Both directions take turns | -0.09 | Kept |
| The backoff window ends at 64; at 16 slots, not 1,024 | -0.07; -0.08 | 64. One request had taken 0.47 s. |
| Detours are refused from 6; from 3 packets | -0.07; -0.10 | 6, because a refusal keeps a relay awake |
| Unconfirmed packets cause no backpressure | -0.10 | No: they were evicted, and forgeries then lost them |
| 2 attempts per call; 10 | +0.24; -0.04 | No |
| Other queue shares, refusal and failure backoffs, receipt holds, search delays | -0.04 to +0.08 | No |

## Losses

| Cause | Fix |
| --- | --- |
| A loss burst of 1 s made a link suspect. Its downward packets then caused no backpressure, and the next ones evicted them: 92 of 1,256 were lost on seed 19346, and 1 to 10 afterwards. | They keep their entries until 32 failures. |
| Detours and one direction filled a queue, which then admitted a burst of the other: 27 packets on seed 208852. | Detours are refused in a backlog. |
| A pump evicted its own unconfirmed packets, 175 times on seed 7744. | They count against its capacity. |

Reverse paths that loop after a route change still lose about 0.5% as duplicates.

On seed 19346 a pump had restarted five times, and each of its command streams took two round trips.
The first command now follows the request. Averaged over 13 seeds, that was within the error.

## Retries

The wrong guess was that discarded retries should survive. Nearly all are copies of a packet that is
still queued. These are changes of the worst lateness on the failing seeds, with an error of 2 to 4 s.

| Option | Seconds |
| --- | --- |
| No discards after 16 hops | +7 |
| Discards only after a backlog of 3 s | +6 |
| A quarter of the route estimate in the longest timeout | 0 and +4 |
| Discards in any backlog | +16 |
| Keepalives are discarded for 10 s after a congestion, and discardable packets are not kept for confirmation | +8 |
| An idle controller postpones its stream request; fewer path notices; detours around suspect links on a congested channel | Within the error |

## A sinkhole's routes

On three strips, a third of the nodes had no route for up to 45 s after the last fault. A sinkhole's
routes outlive its revocation until the retraction has passed them, and requests follow them into the
dead end. The retraction moved 2 hops a second, because each node fell back to a stale advert from a weak
link. On eight strips of 200 nodes the last route returned 33 s after the revocation.

| Option | Seconds, error 1 | Decision |
| --- | --- | --- |
| A retraction drops fallbacks that all cost at least 2.5; 1.25; any | -7; -8; -10 | Kept, from 2. On the failing seeds, 1.25 gave -1, within the error. |
| Updates are not spaced on a congested channel of few links | -3 | No: nothing on the failing seeds |
| Later requests or answers, earlier beacons, another order of updates, staying awake | -1 to +2 | No |
| An orphan of a revoked node raises its subtree's sequence number | Single runs: about -20 on two seeds, longer outage on one | No: it also cuts off nodes with a working alternate |

## A pump that only confirmed

On seed 318910, a pump beside a yard answered no hello for 130 s. Confirmations went ahead of traffic,
three of four calls for them failed, and without receipts the controllers kept sending packets to
confirm. Confirmations now take every second turn, and that seed's reading p99 falls from 139 to 30 s.
On 28 failing seeds the change of log(1 + late messages) is -0.17, with an error of 0.09. Yielding only
after a failed confirmation gave -0.18 there, and a p99 of 42 s on that seed.

## Result

Runs with a random shift, at `45fe1b9` and at `773cc28`:

| Seeds | Failing runs before | After | Worst lateness |
| --- | --- | --- | --- |
| 22 that had failed, 18 of them used for tuning | 48 of 69 | 25 of 53 | -18 s |
| 80 other failures and near misses of all profiles | 34 of 166 | 10 of 153 | -8 s |

On seed 1 of one low-power field of 3,333 nodes, the median current stayed at 0.166 mA and the p99 went
from 0.340 to 0.342 mA. On seed 1 of `overload`, the reading p99 went from 253 to 229 s.

**The target of no violation is missed.** At `076361f`, 16 of seeds 1 to 30,000 fail. The narrowest cut
beside a forger now carries 24 to 31 packets a second, which is still about 100 s for a mass restart of
440 nodes. Not tried: resuming a session after a boot, and a receipt as the answer to a request with
early messages. Each would save packets, and each changes the rules for lost disks.
