# A pump kept blocking devices whose orders were never submitted

**Found by** an independent test of the [fix for empty pumps](empty-pump-serves-thief.md). Each case needs a `sites.json` that has
replaced a device whose order is not submitted yet, and a restart of the pump.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two listed neighbours got no close and no acknowledgement, although an unlisted neighbour was served. | The pump looked for an unlisted id among its replicas. The tracker kept the first two, and then stopped asking. | The tracker keeps every neighbour that has shown the state, and a poll names the ids that do not count. |
| A listed relay stayed blocked if it was the pump's only neighbour. | Only neighbours counted. | After 10 s the pump also solicits its unlisted controllers. One that answers a new handshake under the pump's state counts. |
| A pump that had lent all its controllers was quarantined, also after their return. | It took "no controller of its own" for an empty disk. | Controllers that are moved away count as served. |

**Rejected.** A segment of a stored session proves nothing, because the listed relay may replay it to a rolled-back pump.

**Cost.** 120 bytes of RAM. While no neighbour counts, each controller that sends before the first one has answered repeats its handshake.

**Test.** `ListedRelayIsServed*`, `UnlistedNeighborCountsAfterTwoListedOnes` and `PumpThatHasLentAllItsControllersDoesNotWaitAfterARestart` in
`tests/core/epoch/quarantine_test.cpp`.
