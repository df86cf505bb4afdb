# Controllers never found a far pump

**Found by** an independent test of the limits, on real processes.

**How it showed.** A chain of relays carried 19 far pumps instead of 32. While 24 pumps were off, the searches for them hid a running one.

**Cause.** A search needed an entry of the route table. It could replace neither one of the 13 near routes nor another search.

**Fix.** A search without a free entry goes into the [source table](evicted-route-counts-to-infinity.md). The route that answers it replaces an unused near one.

Letting the search itself replace a near route, or an older search, was rejected by reasoning: a search reaches every node, so those for dead pumps would remove the near routes
everywhere, or evict each other for ever. A node that hears the route but has no room must stop repeating the search. That lasts for over two hours, and would keep
its neighbours' tables full of routes that nobody uses.

**Tests.** `SearchesForFailedPumpsDoNotHideARunningOne`, `FarRoutesInUseReplaceUnusedNearOnes`.
