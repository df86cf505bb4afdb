# Retries on a dead link used up the budget for route requests

**Found by** tracing random scenario 1208057, in which messages on a ring took 77 s after links were cut.

**How it showed.** A relay forwarded requests for another pump over a weak link that had been cut. It
noticed the loss of that link only after 39 s, and the ring found its other direction after 57 s.

**Cause.** Each retry of an unacknowledged request took a token of the budget for other pumps. The burst of
32 was soon gone, and the relay then made one attempt per 4 s. A weak link needs 32 failures to count as
lost. The first guess, the delay of requests for unused routes, was wrong.

**Fix.** A failed transmission returns its token, unless the channel is congested, which is the case that
the budget exists for. With 12 offsets to the nodes' timer generators, the scenario failed 8 times before
and never afterwards.

**Cost.** More retries on a dead link of a quiet channel, as for the node's own pump.

**Test.** `UnacknowledgedRequestsDoNotDelayTheRepairOfATransitRoute`.
