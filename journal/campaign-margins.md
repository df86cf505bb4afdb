# Margins in the random campaign

## Problem

At 85575bd, 16 of seeds 750000 to 754999 failed, and 22 of 12,000 before them. A failing scenario
usually fails again under other timing, so the 28 known ones were a corpus: with five jitters each,
83 of 140 runs failed. At ea10695, 25 of 115 did, without the five newer attacks and under a laxer
checker. What the redesign of medium access had lost was mostly the yards in low power: 935898 went from
0.46 to 1.35 of its deadline, and 741935 from 0.34 to 1.23. Of 13 long strips, 7 were within 15% of ea10695.

## Method

The *usage* of a run is the smallest factor on all of the checker's limits at which it would still
pass, for delivery and for adoption apart; above 1 it fails. A *jitter* adds a constant to the seed of
each node's timer generator, and keeps the field and the faults. Both were temporary instruments.

The corpus was every scenario of those seeds with a usage above 0.66 (adoption: 0.5): 32 strips of 440
nodes, 28 yards and 25 others. Each run drew a level of each option at random, and a regression with one
term per scenario gave the effects. They are changes of log(usage + 0.2) in percent (adoption: + 0.1),
with a standard error of 1 to 2. Each is the gain of that option alone, averaged over the others.

## Yards

In a collapse, 1,200 attempts a second gave 10 to 100 exchanges; the channel carries 200 at 550 attempts.
Strobes for a sample succeeded 6 to 20% of the time, and those with a backoff 40%. Wrong phases were
the wrong guess again: a comparison with the true phases found 1 to 7% of them wrong.
Half of the attempts were retries of order requests by nodes that had the key, which now back off.

| Option | Delivery | Adoption | Decision |
| --- | --- | --- | --- |
| Stay awake under congestion, and contend on every second attempt | -15 | -3 | Kept. Staying awake alone gave about a third of that. |
| The same for handshakes | -4 | -5 | Kept, except in very dense layouts: it took the reading p99 of `depot` from 2.5 to 8 s. |
| A failed route request waits half the channel delay | -5 | -4 | Kept |
| With a backlog, only a suspect link starts a search | -4 to -7, over all layouts | | Kept |
| Data backs off to at most 64 slots in a dense layout too | -3 to -15, by thief | +6 | Kept |
| Three times the background spacing | -4 to -6 | 0 | Kept for dense layouts |
| An order's sender retries its answer | 0 | -8 | Restored |
| A backoff window per node, in samples, for control frames | -2 | -1 | No |
| The same for data | +11 | -5 | No: a few relays carry the yard |
| An aimed attempt gives up on a busy carrier | +3 | +2 | No |
| Narrower windows for keys, fewer answers to a weak beacon, slower beacons | Within the error | | No |

Any congested access as the trigger raised the p99 current of 3,333 nodes from 0.254 to 0.297 mA. A channel
delay of 200 ms leaves it at 0.259. Beside thieves at a pump, the median current rises from 1.6 to 2.0 mA.

## Sparse fields

With 20% loss on `oqpsk-250k`, 6 to 9 links of 100 nodes became suspect each second, and 170 attempts a
second were route updates and requests. Suspicion after 14 failures instead of 8 gave -8, and after
3 s instead of 1 gave -4. It now scales with the link's cost and with airtime. A killed relay on `gfsk-2m`
stops traffic for 1.7 s instead of 1.5 (medians of 8 seeds).

The trunk links of `oqpsk-250k` could not become a threshold on a relay's airtime: 3 packets a second there
are 24 on `gfsk-2m`, whose busiest relays must sleep. The airtime of the *queue* separates them, and gave -4
against trunk links. A flag on every packet gives strips another -4 for 23% more current.

## Strips

A hop takes 25 to 45 ms on an idle strip, and 100 to 270 ms while 440 controllers reopen their sessions.
Readings are then a tenth of the packets, and a command needs five crossings of 200 hops.

| Option | Delivery | Decision |
| --- | --- | --- |
| Under load, alternates that cost up to 7/8 of a transmission more | -4 | Kept for fewer than 9 sessions. For all nodes, it took the command p99 of `overload` from 8 to 33 s. |
| A pump's window is 32 after any progress | -3 | Kept for answers without queueing |
| Three prompt retries that are not discardable | -2.5 | Kept for handshakes. For all segments, it took the reading p99 of `overload` from 187 to 297 s. |
| They start again at a state change | -1.5 | Kept |
| A whole window follows a stream request | -1.6 | Kept |
| Twice and four times the route estimate in the longest timeout | +4, +20 | No: many retries follow real losses |
| An oracle suppresses each retry while its original still moves | -3 | The bound on any smarter timer |
| Bursts of 8, more attempts, narrower windows, earlier detours | Within the error | No |
| No repeated replies, no report in a request, rarer keepalives, later discards | Within the error | No |

We expected redundant retries or the capacity of a relay to be the bottleneck. Neither is. The number of
crossings and the load of the necessary handshakes are, so the next gain needs a session that resumes
without a round trip.

## Routing loops

Every traced loop has one stale edge: a node keeps the advert of a next hop that has restarted, which
then selects a descendant. No packet can circle it, because that edge has no session. The edge lasted
up to 45 s if it carried no packet, or if a frame from before its failures counted as its confirmation.

A restarted node cannot wait for a new sequence number, because after a cold start every node would. So
a node that sees any restart verifies its next hops, and a query has a time limit. In 240 runs with
dead pumps, one-way links and a restart of 40% of the nodes, loops of 20 s or more fell from 4 to 1, and
those of 15 s from 11 to 6. That is weak evidence; the two cases have deterministic tests.

## Rules without a gain

These were removed, each within the error on 2,200 runs or more: the priority windows of a congested channel,
shorter strobes under congestion, the handshake's own rule to stay awake, one pending hello in a dense layout,
four exceptions for congestion in `NeighborMonitor`, and one each in route requests, the backlog flag and
the demand of a hello. Three others cost 3% in yards and stayed: one attempt per hello, no replayable hints
under congestion, and ignoring outdated beacons.

## Regressions that the campaign found

| Change | Effect | Fix |
| --- | --- | --- |
| Only routes in use were announced | A route to a distant pump crossed a strip at a hop a second: 8 of 16 failures in 10,000 seeds (765124) | A gained route is always announced |
| The head of a refused order raised the floor | A node waited for an order that its partition never got whole (810251) | The last chunk raises it |
| Keepalives after 61 to 67 s | A command behind 20 restarted relays missed the 60 s of a repair (770299) | Only an expected reading postpones a keepalive |
| Only routes in use were requested | On a cut ring, the relay that had to request carried no traffic, so nodes had no route for 94 s (16: 5 of 26 jitters) | A request after 4 s per known pump: 0 of 26. Cold starts with 30 pumps did not change. |
| Each retry of an order answer marked the requester as awake | No failure counted, and the server sent nothing else for 300 s: 4 of 2,000 seeds (176) | Only the first attempt marks it |
| A retried order did not withdraw the radio's frame | Two frames to a revoked node (788745) | e507fcc, found independently |

## Result

The last column is an instrumented merge of the branches that became cbcaa70, without e507fcc and a few other late commits.

| Failures | 85575bd or earlier | After |
| --- | --- | --- |
| Seeds 1 to 2,000 | 3 | 0, with a highest usage of 0.96 (826) |
| Fresh seeds | 16 of 5,000 | 6 of the 9,240 of 780000 to 789999 that finished in time |
| The 28 known scenarios, 5 jitters each | 83 | 33, of which 31 are strips and none is a yard |
| The 6 scenarios of `CrowdHeavyTest`, 20 jitters each | 5, and 31 above a usage of 0.7 | 0, and none above 0.7 |

One of the 6 is 788745. The others are late messages on strips of 440 nodes: 781707, 783766, 785268, 787101 and 789283.

At a504637, seeds 1 to 2,000 pass. Of 1200000 to 1219999, 14 have late messages and none has another
violation: 1200380, 1202003, 1202376, 1204795, 1206483, 1206579, 1206848, 1208057, 1208201, 1210657, 1211128,
1211461, 1215491 and 1218963.

## Open

- At 861918b, seed 1112016 missed an adoption, the only one of 17,514.
- There are 14 late runs in 20,000, and the target is 2. Seed 826 fails 1 of 5 jitters.
- The hardest yards (745109, 763171, 767521) miss an adoption in about 2% of jitters.
- Always-on `oqpsk-250k` yards with several revoked thieves are marginal (763178, 769577).
- A loop on an unused route can last if the child sees neither a packet nor a restart. The longest in the fresh seeds was 20 s (782646).
