# Adoption can still miss its 60 s

**Found by** the random campaign, and by the review of the threat model.

Three causes are fixed: [late answers](late-answers-dropped.md), [used-up budgets](forgeries-keep-order-out.md)
and [the retries of an overload](overload-starves-yard.md). Two are **open**.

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

**No fix exists against a thief that reacts to frames.** A strobe names its destination and data channel in the clear. A thief that is as strong as the only neighbour can
transmit during each frame for the victim instead of before it. At a signal-to-interference ratio of 0 dB, the radio model delivers 2 frames in 100,000. That takes less airtime than
the flood, and no check of hellos, however cheap, sees a frame that was not received.

**Test.** `test_handshake_flood_does_not_delay_adoption`, an expected failure.

## A weak link under interference

In random scenario 810034, a cluster of 33 nodes misses an order and then never adopts it. Its only links to the rest are 266 to 269 m long, at a range of 268 m, and their node has restarted.
Interference of 7 dB on channels 0 to 3 lasts for the whole run. It adopts since [failing handshakes search the second control channel](../second-control-channel.md).
