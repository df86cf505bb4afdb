# Messages are late on long lossy strips

**Found by** the random campaign: 14 of 20,000 seeds, and 7301081.

**Status: open.** Eight of the strips of 440 nodes on `oqpsk-250k` at 20% loss still deliver up to a minute after their
deadline. No message is lost. Of the other seeds, one had [its own cause](failed-requests-use-budget.md) and two
[another](overload-starves-yard.md). 1206483, 1206579, 1206848 and 1211128 now pass, but were not traced.

**Cause.** After the last fault, all routes are back within 50 s. The strip then delivers only 0.5 to 5 messages a
second, and its controllers must reopen their sessions over up to 200 hops, as
[an earlier study](campaign-margins.md#strips) found. A fix needs a session that resumes without a round trip, for which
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

**Test.** `test_long_lossy_strips_deliver_on_time`, an expected failure.

**Not traced.** Seed 31250900, one of 1,000 fresh ones, had late commands in one build. It passes at `cfb5c5b` and in a later one.
