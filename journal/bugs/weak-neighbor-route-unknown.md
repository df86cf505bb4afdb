# A node had no route although a linked neighbour had one

**Found by** tracing random scenario 1404505.

**How it showed.** Blocked links left one link of 8 dB to a part of a sparse field. The link was ready and carried
statuses, but that part had no route over it for 100 s.

**Cause.** The neighbour had retracted its route with a route update, which is repeated until it arrives. It regained the
route 4 s later, but a node with more than 10 sessions announces that only in beacons, and the weak link lost all of them.
A node sent requests only to neighbours whose advert it held.

**Fix.** A node that has lost a route in use polls each weak neighbour without an advert once. The request stays
registered there, so a neighbour that gains the route later still answers. With 12 offsets to the nodes' generators, 4 runs
of the scenario had late messages before, and none after.

**Cost.** One request and its answer per weak link and lost route, and 4 bytes of RAM per route.

**Tests.** The cases of `WeakNeighborTest`.
