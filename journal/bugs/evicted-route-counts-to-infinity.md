# With over 32 pumps, routes to dead ones counted to infinity

**Found by** an independent test of routing, on real processes.

**How it showed.** 48 pumps stopped, and 200 s later nodes still learned new routes to them, at rising costs. In the simulator, 32 of 64 failed pumps
cost 280 frames a second and node, without decay.

**Cause.** A full table evicted lost routes first, and forgot their feasibility distances. The next stale advert, even a descendant's, was then feasible.
A search also evicted an unused far route, whose next advert evicted the search, which was then new again and triggered a beacon.

**Fix.** `SourceTable` keeps the distance and the search of each pump that the route table has no room for, and retracts an evicted route. It has 96 entries, so
128 honest pumps never fill it.

| Simulated field, seed 1 | Cycles, before and after | Frames a second and node at the end, before and after |
| --- | --- | --- |
| 100 nodes, all 48 pumps fail | 126, 0 | 39, 15 |
| 400 nodes, 4 of 64 fail | 6, 0 | 50, 11 |
| 400 nodes, 32 of 64 fail | 129, 0 | 283, 20 |

The last field still takes about 200 frames a second for the first 100 s.

**Cost.** 1.5 KB of RAM.

**Tests.** `EvictedRouteKeepsItsFeasibilityDistance`, `RoutesToMoreFailedPumpsThanFitInATableEnd`.
