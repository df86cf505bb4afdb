# Messages are late on long lossy strips

**Found by** the random campaign: 14 of 20,000 seeds, and 7301081.

**Status: open.** Eight of the strips of 440 nodes on `oqpsk-250k` at 20% loss still deliver up to a minute after their
deadline. No message is lost. Of the other seeds, one had [its own cause](failed-requests-use-budget.md) and two
[another](overload-starves-yard.md). 1206483, 1206579, 1206848 and 1211128 now pass, but were not traced.

**Cause.** After the last fault, all routes are back within 50 s. The strip then delivers only 0.5 to 5 messages a
second, and its controllers must reopen their sessions over up to 200 hops, as
[an earlier study](../campaign-margins.md#strips) found. A fix needs a session that resumes without a round trip, for which
there was no time.

**Failed attempt.** In 1202376, the route of the new epoch fell behind the key, and then advanced by one early beacon per hop.
False routes of a revoked thief lasted for 30 s meanwhile. Sending such late renewals as route updates
lowered the slowest reading from 256 s to 245 s, and all 5 runs stayed late. It was not kept.

**Paired campaign.** Of seeds 1,300,000 to 1,301,999, the release 0.2.0 fails one, 1301956. With this round's fixes and the
stricter check, that seed and the strip 1301649 have late messages. Neither was traced, and so few seeds cannot show a change of the rate.
Of seeds 1,400,000 to 1,404,999, both fail 1401277, 1401656, 1402818, 1404662 and 1404989. Only 0.2.0 fails 1402950, and only 0.3.0 fails 1404505.
Not all are strips. The six that 0.3.0 fails were traced:

| Seed | Mechanism | Result |
| --- | --- | --- |
| 1401277, a strip | [A hello was dropped as a duplicate](hello-dropped-as-duplicate.md), and three crossings of 20 to 25 s followed. | The defect is fixed, but the strip stays near its deadline: the seed passed, and failed again after other changes. |
| 1401656, clusters | [The check ignored a former pump's overload](deadline-before-a-move.md). | Fixed |
| 1404505, a sparse field | [A weak neighbour's route was unknown](weak-neighbor-route-unknown.md). | Fixed |
| 1402818, a yard | [The answer to a route request was deferred](route-answers-deferred.md), on a channel that another pump's overload saturates. | The defect is fixed. The seed still has late messages, which were not traced again. |
| 1404662, a yard | [A light pump shares a flow](pumps-share-a-flow.md) with an overloaded one. | They take turns now, but are still refused together. The seed still has late messages. |
| 1404989, a strip | After a restart the pump has no path to an idle controller. Congestion discards that controller's first two hellos, the third arrives 68 s after the last fault, and four more crossings take up to 24 s each. | Open: the cause above |

**Second trace.** A busy strip has a round trip of 30 to 60 s, and three mechanisms use up its 120 s:

- A pump that restarts has lost its pending handshakes, and a restored one its sessions. Request, reject, hello, reply and request are five crossings of about 25 s.
- The timers repeat segments that are still in transit. The pump limits its first round-trip sample to 1.5 s, and sent one command 9 times in 36 s.
  Both ends measure the handshake from its last repetition. Each repeated command, solicitation and position query draws an answer, which can draw another.
- Relays discard the hellos of an idle controller, five in a row in 1404989, while its pump has a command and no path.

**Second failed attempt.** Hellos, commands and position queries waited for 36 frame times per unit of route cost, less 8 s, until a round trip was measured.
Ten seeds that were chosen because they fail had 165 late messages instead of 348, and nine still failed. On ten fresh lossy strips, frames fell by 10% and late messages
from 488 to 376, but the same four failed. The longer timeouts also delay the repair of real losses, so it was not kept. These additions did not help either:

| Addition | Result |
| --- | --- |
| No hello is discardable | More late messages with the present timers, and no gain with the longer ones |
| Detours during a backlog, after 4 failures | More late messages in all 5 seeds |
| A new boot tag closes a session that the pump has not confirmed | The tag took 50 s to cross the strip, as long as the reject. |
| In yards: the pump's first sample has no limit, and its timeout is at least four channel delays | More late messages |

**A regression, kept.** [The check of a clock sample](clock-sample-delays-first-readings.md) doubles the late messages of congested strips. With or without it, 6 of 19 fresh strips at 10% or 20% loss
have some: 8800057, 8802789, 8805063, 8806141, 8806279 and 8806450. They were not traced.

**Fresh seeds.** These failed at `cb01635`, among the first 3,500 from 3,000,000:

| Seed | Mechanism |
| --- | --- |
| 3003250, 3003433, strips | A pump's restart or empty disk, and the five crossings |
| 3003233, a strip | Not traced |
| 3001716, a strip at 2 Mbit/s | A refill after a revoked pump precedes new readings. Each corrupt record in it costs a request, and a round trip takes 5 to 10 s. |
| 3001742, 3002064, yards with revoked thieves | The channel is saturated, and a hop takes 2 to 15 s on average. |

**Paired seeds.** Of 20,000 from 3,000,000, `eb7b973` fails 37 and 0.2.0 fails 21; 13 fail in both. The checks have become stricter too, and that effect was not
separated from the code's. One has [a late refill](overloaded-pump-refills-late.md). These have late messages, and were not traced, except as above: 3001285, 3001335, 3001716, 3001742, 3002064, 3002091, 3002608, 3002610, 3003250, 3003433, 3004762, 3004926, 3005597, 3006310, 3006569, 3006609, 3006660, 3007331, 3007591, 3007706, 3008039, 3008644, 3009479, 3010030, 3011314, 3011992, 3012180, 3012236, 3014486, 3017010, 3017760, 3017768, 3018157, 3019103, 3019389, 3019651.

**Test.** `test_long_lossy_strips_deliver_on_time`, an expected failure.

**Not traced.** Seed 31250900, one of 1,000 fresh ones, had late commands in one build. It passes at `cfb5c5b` and in a later one.

**Third trace.** Of 168 seeds from 810,000, two strips at 250 kbit/s have late messages, 810027 and 810113, as they did before [withdrawals](../route-withdrawal.md). In 1513, the pings after a revocation
and their replies took about 100,000 hops in 30 s, and then every controller moved to a pump 150 hops away. Route checks then distrusted over 30 honest relays, although no thief was left.

**Fourth trace.** [Needless crossings](../crossings-of-a-strip.md) were removed. The issue stays open.
