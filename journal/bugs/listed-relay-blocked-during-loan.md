# A pump blocked a listed relay while its other controllers were lent

**Found by** an independent test of the [previous fix](pump-blocks-listed-devices-for-ever.md). `sites.json` had replaced the pump's only
neighbour, and that order was not submitted. After a restart, the relay got no acknowledgement in 150 s, although a lent controller and its
borrower were connected through it.

**Cause.** Only neighbours and the pump's present controllers could show that they lack the order too. A lent controller does make a
handshake for its audit, but only once, and within the 10 s in which the pump waited for neighbours.

**Fix.** That handshake counts at once. The pump sends an audit request to each former controller, because one with a new disk starts
none. An unlisted pump counts too, once it has reported the same state and acknowledged a summary of this boot.

**Rejected.** A summary update alone proves nothing, because the listed relay can replay it.

**Cost.** While no node counts, one audit request for each former controller in each round of solicitations.

**Test.** `ListedRelayIsServedWhileTheControllerBehindItIsReassigned`, `ListedRelayIsServedAlthoughTheLentControllerHasLostItsDisk` and
`OnlyAnUnlistedPumpBehindTheListedRelayCounts` in `tests/core/epoch/quarantine_test.cpp`.
