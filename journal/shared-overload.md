# A pump within its capacity beside an overloaded one

[Congestion control](congestion-control.md) has replaced the pacer of this entry.

## Problem

About 1 random seed in 1,500 offered two or three pumps of one small field 85 to 215 readings a second
on `oqpsk-250k`, and failed `traffic_flows`. The field delivers 40 to 110 of them. One pump is offered
less than its own capacity, so the check holds its messages to the latency bound, and they take up to
330 s. Nothing is lost. [Test reviews](test-reviews.md#overload-beside-another-pump) explains why the
check stands.

## Changes at the relays

Flows take turns at a relay, and each has its own refusal backoff. After that, 2,200 runs on 22 such
seeds, with a random level of each option and a random shift of the first beacon, still failed half of
the time. Effects are changes of log(1 + late messages), with a standard error of 0.07.

| Option | Effect |
| --- | --- |
| Routes avoid crossing another pump, at a cost of 6 transmissions | -0.19 |
| A relay discards a retry only if that pump's own flow is delayed | -0.07 |
| A full queue accepts a short flow and evicts from the longest | -0.03 to -0.05 |
| A newly refused flow polls sooner | -0.01 |
| A shorter refusal backoff | +0.06 |
| Flows share 8 queue entries, not 14 | +0.10 |
| Bursts of 2 frames under congestion | +0.21 |
| An end-to-end window of 8, not 32 | +0.30 |

None was kept. The best changes the share of failing runs by 4 points, and would move traffic from a
mains-powered relay to batteries.

## Why queueing cannot fix it

The flows compete for the control channel, not for queue entries. In seed 252 the three pumps together
receive 25 to 55 readings a second, and the light one is offered 24. An equal share is below that, so
even max-min fairness fails the check. Only a policy in which overloaded pumps get less than the light
one passes: thinning their traffic to half of a pump's capacity did, on all six seeds tried.

Every controller of a scenario offers the same rate, so no rule that a controller or relay applies to
its own traffic can tell the two pumps apart. The pump's controller count has to travel in the adverts.

## Pacing at the controllers

The *hard set* is the 18 failing seeds of 40,000 and 11 near misses. Each run shifts the first beacon at
random. Throughput is the geometric mean of the messages delivered until 60 s after the traffic ends.

| Controllers of an overloaded pump, with the true count | Failing runs of 87 | Throughput |
| --- | --- | --- |
| Not paced | 49 | 9,556 |
| Fixed at 0.5 shares | 17 | 5,216 |
| Fixed at 0.25 shares | 8 | 4,121 |
| Adapted to the round trip, single messages | 18 | 6,919 |
| The same in bursts of 4 | 10 | 6,429 |

Two factorial runs of 2,610 runs each then chose the rules. Effects are changes of log(1 + late
messages), with a standard error of 0.06, and of log(throughput).

| Option | Late | Throughput | Decision |
| --- | --- | --- | --- |
| A long channel delay counts as queueing | -0.20 | -0.16 | Kept |
| A timeout counts as queueing | -0.21 | -0.07 | Kept |
| Yield within a route cost of 12, not 24 or more | +0.31 | +0.03 | No |
| A lowest rate of 0.2 shares, not 0.05 | +0.17 | +0.10 | No |
| The rate doubles in 30 s, not 120 s | -0.04 | +0.17 | Kept, at 20 s |

The first version raised the rate by a fixed step per answer. At a low rate answers are minutes apart,
so overloaded pumps stayed at 2 readings a second on idle air. The step now grows with the elapsed time.

## The wrong guess: queueing is enough of a reason

c26189e paced whenever a lighter pump was near. The first test written for it showed the cost. A compact
grid carries 57 readings a second in low power, three times the nominal capacity, with a p99 latency of
1 s. Pacing raised that to 105 to 130 s, and helped nobody. Requiring two or three signs of queueing in
a row lowered the cost and raised the late messages by 0.27 and 0.40: a controller cannot see whom it
harms. So the light pump has to ask.

| Condition for pacing | Late, against always | p99 of the grid |
| --- | --- | --- |
| A light controller reports a long round trip, and the flag follows selected next hops | +0.58 | not measured |
| It reports its backlog, and any feasible neighbour passes the flag on (kept) | +0.10 | 1 to 2 s in 17 of 17 runs |
| It reports either | 0.00 | Over 100 s in 2 of 17 runs |

The first failed twice over. A starved controller queues one packet at a time, so its round trips stay
short while its outbox grows. And the beacons of one next hop took 30 to 100 s to cross a congested field.

A review found that the flag, which each hop held for 30 s, outlived a thief's revocation by 545 s at 20
hops. Adverts now carry the remaining time, and a new state clears it. That clearing costs nothing on the
hard set: 49 of 323 runs fail with it, and 57 of 373 without.

The promise check then found that the field of seed 252, without faults, still failed on 2 of 5 seeds.
Beacons took up to 80 s to carry the report across it, and controllers beside their pump saw no queueing
and rose to 40 shares. The effects on that field are from 400 runs, with a standard error of 0.14.

| Option | Late | Decision |
| --- | --- | --- |
| A new report also travels in route updates on busy links; on all links | -0.72; -0.79 | Busy links |
| The rate is capped at 2; 1; 0.5 shares | -0.16; -0.35; -0.33 | One share. It costs 12% of the throughput on the hard set. |
| Any neighbour passes the report on, feasible or not | -0.17 | Kept, because the remaining time falls at each hop |

With these, 2 of 240 fresh seeds of that field fail. None of the three helps the hard set.

The next check found the cost of assuming that all controllers send equally often. With 3 senders among
60 controllers, a pause of the other pump for 10 s delayed their readings by up to 135 s.

| Option | Slowest of those readings, 20 seeds | Failing runs on the field of seed 252 |
| --- | --- | --- |
| No cap, and no pacing before the first queueing | 10 s | 14 of 96 |
| No cap, and the controller's own pump must be delayed too | 10 s | 10 of 96 |
| The cap, and that condition (kept) | 10 s | 2 of 128 |

## Result

With the [faster relays](bottleneck-relays.md), 45% of 137 runs on the hard set fail without pacing, and
15% of 323 with it. Most of those are yards or clusters after mass restarts, where handshakes and statuses
fill the channel. Without the cap, pacing costs 12% of the messages delivered until 200 s after the traffic ends.
Clients that send less than once in 10 s are exempt, so the
brief's workload is never paced, however unevenly its pumps are loaded.

## Open again: standbys and insiders

Seeds 188 and 252 fail again, for two reasons. An insider no longer extends a deadline, and their thieves have new attacks. And in seed 188 an
owner that is offered seven times its capacity is dead for a minute, so its controllers bring their backlogs to the light pump.

| Seed 188, with its earlier attacks | The light pump's reading p99 | The slowest reading of any pump |
| --- | --- | --- |
| Before failover and route checks | 113 s | 409 s |
| With them, without standbys | 153 s | 419 s |
| With standbys | 362 s | 551 s |
| A long backlog to a standby is paced while its path queues | not recorded | 516 s |
| It is also discardable (kept, with the pacing) | 203 s | 376 s |

Those rows apply both rules from a backlog of 5. The two pumps of `journal/failover.md` then had 174 late readings in one whole run, the slowest after 260 s, so the rules now start at 16, which a failover at the usual
reading interval does not reach.

The two tests now run these seeds without attacks, interference and standbys, which is weaker. `test_light_pump_beside_an_overloaded_one_delivers_on_time` is the expected
failure for the whole scenarios. Untried: a standby that paces foreign controllers through its receipts, and an end of the failover as soon as the owner answers.

With that threshold, and after the shorter samples had landed, the slowest reading of seed 188 took 508 s again. On that code a threshold of 5 gives 389 s, but with the seed's present attacks 551 s against 527 s. So neither threshold is
shown to be better. A shortened run of the two pumps had 834 late readings with the threshold of 16, the slowest after 213 s, so the rules were not the cause of the 174.

## Still open: what takes the light pump's air

A count by segment type in seed 252, from 100 to 180 s, showed that only 55 of 174 hops a second carried a reading. Confirmation pings, stream requests and their answers took most of the others.
Relays passed 8 to 20 packets a second and held over 100, so round trips took a minute. In seed 188, the light pump counted its guests as its own demand, and so never asked for pacing.

The table has the mean number of late messages in 8 runs: the seed, and its scenario with the seeds 1 to 7. All rows already send no pings while readings are late, and count guests apart.
Single runs range from 0 to over 1,000, so only the effect of the growing interval on seed 252 exceeds the noise.

| Variant | Seed 188 | Seed 252 | Runs of 16 without a violation |
| --- | --- | --- | --- |
| None of the three | 184 | 597 | 2 |
| All three | 175 | 387 | 2 |
| All but: the pacing interval doubles with each request, up to 8 times | 249 | 751 | 0 |
| All but: a relay refuses a delayed flow from 8 packets | 170 | 211 | 2 |
| All but: a pump repeats a stream request only for a status with a new position | 175 | 398 | 3 |

Only the growing interval was kept. The early refusal had looked decisive on the two seeds themselves (30 and 671 late messages), which was luck. It also raised the backlog of `long_pump_outage`
from 184 and 191 s to 216 and 217 s. **The two whole scenarios still fail**, so their tests stay as they were. In seed 252, three revoked thieves keep transmitting, and may each take a fifth of the time.

A later trace found [the causes](bugs/expedited-packets-are-slowest.md), and the two tests run their whole scenarios again.
