# The key travels in the handshake's bursts

**Problem.** A restarted node that had missed an order needed six bursts in a row for the key: hello, reply, confirm, status, order request and
answer. On a link that is mostly down, about one strobe in 20 is answered, each step has a limited number of attempts, and
[more attempts had not helped](bugs/adoption-deadline.md).

**Idea.** After the hello, the responder can already derive the session. The initiator has proved nothing yet, but only the holder of its
private key can derive the same keys, and the responder knows that this id is not revoked. So the order and the wrap can follow the reply.

The table has the late nodes among the 288 edge nodes of seeds 1 to 24 of `test_edge_of_an_overloaded_yard_adopts_in_time`. Each row adds to the one above.

| Change | Overloaded yard | Idle yard |
| --- | --- | --- |
| None | 110 | 15 |
| The newest order and a status follow the reply and the confirm | 69 | 2 |
| The newest order also precedes each status to a neighbour that is behind, because a burst often breaks after its first frame | 57 | 2 |
| The reply's status reports the hello's signal strength, instead of a stale 0 dB | 35 | 4 |
| The initiator's link is not ready before its confirm | 33 | 6 |
| The same on 40 fresh seeds, of 480 nodes, against 208 and 36 before | 65 | 8 |

**Cost.** On 400 paired random scenarios, the median formation fell from 4.9 to 4.6 s, frames rose by 0.7%, and one scenario in each build had late messages.
A forged hello draws up to 4 more frames, within the same budgets, so an order of more than 3 chunks still waits for a request.

**Wrong guesses.**

- The initiator's link was ready at once. Its route update then overtook the confirm, and the responder's radio acknowledged a frame that the node could not open.
  A restarted relay got its route 6 s late.
- Each reply was to start at counter 0. A replayed hello gives the same keys, so a changed status would have repeated a nonce.

**Not built.** Pairwise keys on flash would save 54 ms of CPU for each neighbour after a restart, but no burst. A status in the clear, inside the reply,
needs no counter, but an order does not fit beside it.

**A second find.** `Repair.NodeWithFewLinksGetsAStatusHoweverOftenItWasServed` had passed by chance: it failed with 35 of 60 other seeds. The last repair
counted common neighbours that had no key either. It now counts only those that it has heard since, and the test passes with all 60.
