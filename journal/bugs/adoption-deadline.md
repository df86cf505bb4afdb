# Adoption can still miss its 60 s

**Found by** the random campaign, and by the review of the threat model.

Three causes are fixed: [late answers](late-answers-dropped.md), [used-up budgets](forgeries-keep-order-out.md)
and [the retries of an overload](overload-starves-yard.md). The first of the following is **open**.

## Weak links at the edge of a saturated yard

In random scenario 745109, a node is connected only by links of 8 to 11 dB that are down 30 to 40% of the time, to
a yard that is offered several times its capacity. In a failing run it decoded no frame for 54 s. Links that are down
90% of the time can miss the deadline without an overload.

These attempts ran together in a factorial design, with 64 offsets to the nodes' generators on each of 745109,
763171 and 1112016. None lowered the slowest first adoption beyond the error of about 3 s, and 6 runs of 745109 still missed:

- Prefer a source that a status has confirmed to one that a broadcast suggests.
- No backoff for requests to a confirmed source.
- No refund for a failed request that only a broadcast suggests.
- The narrow backoff window of data for order chunks.
- Probe the sender of a key offer that has no session.

**A fourth cause, whose fix was undone.** A handshake counted as weak only by its signal strength. On a link of 14 dB that is down 90% of
the time, a node that needed the key got two attempts for each reply, of which one in 15 succeeded. The attempt gave every handshake that brings
a key or a route the attempts of a weak link. An independent test found that a revoked thief's replayed hellos then drew 16 replies from each node in
its range: readings were late in 6 of 12 runs instead of none, and the median current more than doubled.

The table has the late nodes among the 288 edge nodes of 24 seeds of the test's scenario, whose links are down 90% of the time.

| Change | Overloaded yard | Idle yard |
| --- | --- | --- |
| None | 120 | 22 |
| The attempt | 68 | 8 |
| Also a backoff of at most two hop times for keys | 65 | 10 |
| Also 32 prompt statuses on a mismatched link, never in the background | 75 | 13 |
| Also no long strobes | 131 | 6 |

More effort makes it worse, probably because the edge nodes cannot hear each other across the yard, and collide there.
Probes at four times the rate and outside the background class gave 51 late nodes of 144 instead of 31. Strobes of five times the length
gave 72 of 120 instead of 49. With links that are down 40% or 70% of the time, 18 seeds had no late node even without the attempt.
A restarted node needs six frames in a row for the key, so the next gain needs a shorter exchange.

**A further attempt** gave a required handshake's confirmation the attempts of a weak link after two failures. Only an authenticated reply causes one, so replays gain nothing.
Late nodes in the idle yard fell from 16 to 7 on 12 seeds, but only from 60 to 51 on 60 fresh ones, and in the overloaded yard from 83 to 70 on 16.
That is within the error, so it was not kept. The same rule for replies gave 49 instead of 39 in the overloaded yard.

**The shorter exchange** is the [introduction](../handshake-introduction.md). It leaves 65 late nodes of 480 instead of 208 in the overloaded yard, and 8 instead of 36 in the idle one.

**Channel 8.** The yard's strobes drown a weak link in both directions, and channel 8 is clear. A strobe of 590 ms there also outlasts most loss bursts.
So the yard's nodes now search with their offers, replies and orders, and a node that probes visits often. The table has the late nodes among the 288 of seeds 1 to 24; its error is about 4.

| Change | Overloaded yard |
| --- | --- |
| None (twice the count of 12 seeds) | 88 |
| Both ends search with every second attempt of any key frame (twice the count of 12 seeds) | 36 |
| Only frames between different epochs, and no beacon searches beside a busy channel | 10 |
| The same, and an offer is repeated twice (twice the count of 12 seeds) | 24 |
| The same without repeats, with strobes of a half or a quarter of the length | 18, 25 |
| The yard's nodes visit often too, and the edge nodes' probes search (20 seeds) | 35 |
| **Only the yard's nodes search** | 8 |
| The same, with every attempt of a reply or order | 17 |

Channel 8 is then limited by the searches themselves, so each further use of it made the result worse. The idle yard had no late node in 12 seeds, against 2.
In the remaining cases the yard hears an edge node's beacon only every 5 to 10 s, and its offers fail on links of 7 to 9 dB. No count shows that these misses are unavoidable.
An untried design lets a node that probes listen on channel 8 continuously, so that one strobe in 20 ms would do.

**Test.** `test_edge_of_an_overloaded_yard_adopts_in_time`, an expected failure.

## A flood of hellos in the name of the only new neighbour

A first contact cannot be authenticated cheaply. The two nodes share no secret that a revoked thief lacks, and
a certificate is public. A controller makes about 30 signature checks a second, and a thief within its fifth of
the airtime sends ten times as many hellos. So no budget guarantees that the genuine one is checked, and a node
without a budget would spend its CPU and battery on forgeries. Budgets per signal strength defeat a flood at any other
strength. A cheap proof from provisioning would find the genuine hello, but issued identities have none.

**Failed attempt.** Beyond its budgets, a node handled one frame after each random pause, so that no timing of the flood could exclude the genuine one. A hello
no longer used up the free check of an awaited reply, and a flooded node repeated its required hellos five times a second. The table has the runs of 20 in which the key arrived
within 60 s, on an ideal radio. The flood came at random times, at the neighbour's strength, and 330 frames a second are a fifth of `gfsk-2m`.

| Build | Forged certificates, 40 a second | 330 a second | The genuine certificate with false nonces, 330 a second |
| --- | --- | --- | --- |
| Unchanged | 19 | 7 | 3 |
| 5 further frames a second | 20 | 17 | 9 |
| Also the two other changes | 20 | 20 | 13 |
| Also 30 frames a second, nearly all of the CPU | 20 | 20 | 20 |

Every build still failed the test, whose thief sends its forgeries just before each genuine frame. The attempt also lets any transmitter draw five times the
signature checks and replies from each node in its range, and such replies have made readings late before. It was not kept.

**Fix.** There are three parts.

- A hello no longer uses up the free check of an awaited reply.
- Beyond its budgets, a node draws frames at random from a flood, but only in the name of a node to which it has sent a hello for a key or a route.
  Each frame has the same chance, wherever it is in the flood. The rate is 16 checks a second for 960 checks in each state, and then about one.
- Once a node has its peer's certificate, its hellos carry a tag under their static secret. Such a hello has a budget of its own, which the genuine certificate with false nonces cannot use up.

The flood draws no more replies than before, which was the objection to the attempt. It costs up to 90 mC in each state, and then about 0.1 mA.

In 100 runs with other random numbers, the key arrived in time in all under the test's timed flood. At 330 hellos a second to each end, it did in 99 with forged
certificates, and in 100 with the genuine ones. These runs charge no CPU time. A forged certificate cannot be told from the genuine one without a check, so some chance of a miss must remain.
A thief that also forges beacons can use up the 960 checks beforehand, and replays of tagged hellos can use up their budget.

**No fix exists against a thief that reacts to frames.** A strobe names its destination and data channel in the clear. A thief that is as strong as the only neighbour can
transmit during each frame for the victim instead of before it. At a signal-to-interference ratio of 0 dB, the radio model delivers 2 frames in 100,000. That takes less airtime than
the flood, and no check of hellos, however cheap, sees a frame that was not received.

**Tests.** `SpoofedHelloFlood`, `SteadyHelloFloodTest` and `FloodInARequiredNameCausesBoundedWork`.

## A weak link under interference

In random scenario 810034, a cluster of 33 nodes misses an order and then never adopts it. Its only links to the rest are 266 to 269 m long, at a range of 268 m, and their node has restarted.
Interference of 7 dB on channels 0 to 3 lasts for the whole run. It adopts since [failing handshakes search the second control channel](../second-control-channel.md).
