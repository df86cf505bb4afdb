# Dead valves delayed the rest of their block

**Found by** an independent test of the valves. With 45 of a block's 48 controllers dead, the other three
closed after 12 s.

**Cause.** The forwarder always sent the oldest packet whose link was out of its backoff. The backoffs of a
few dead neighbours overlap, so later packets had no turn until those links were lost.

**Fix.** A downward packet on a failed link counts as queued at the end of the backoff.

**Cost.** Each dead neighbour still takes one attempt, about half a sample interval, before a later packet.

**Other approaches.** Strict priority for links without failures would starve a lossy link.

**Test.** `tests/core/routing/forwarder_test.cpp`: `RetryOnAFailingLinkWaitsBehindPacketsForOtherLinks`.
