# Late answers to order requests were dropped

**Found by** tracing the nodes that missed the adoption deadline in random scenario 1112016.

**How it showed.** In a saturated yard, a node with strong links stayed an epoch behind for over 60 s.
It received order chunks from three neighbours in that time, and stored none.

**Cause.** A node accepted chunks only from the source of its latest request, and asks the next source
after half a reply timeout. On that channel an answer takes seconds, so most were dropped, and each
further request added to the load.

**Fix.** Chunks from any neighbour are merged. An order of one chunk is verified within that neighbour's
budget for forgeries. A longer one follows the rules for broadcasts, so it cannot displace a partial order.

Each scenario ran with 12 offsets to the nodes' timer generators. The times are the means of each run's
slowest adoption.

| Scenario | Runs that miss 60 s, before and after | Time, before and after |
| --- | --- | --- |
| 1112016 | 3, 0 | 49 s, 35 s |
| 763171 | 1, 0 | 49 s, 39 s |
| 745109 | 3, 1 | 60 s, 56 s |

[The adoption deadline](adoption-deadline.md) has the attempts that failed and what remains.

**Cost.** A neighbour can cause one failed signature check per 10 s without having been asked.

**Tests.** The two cases of `LateAnswerTest`.
