# A route request turned the relays around

**Found by** counting the causes of route requests in a quarter of `district_tenth_year`.

**How it showed.** During the failover, routes to the standbys cost up to twice their length, and relays far from them held a packet for over 200 ms.
The route to the dead pump returned to 14,000 nodes, at costs of up to 210 transmissions.

**Cause.** A relay that holds a request took a higher sequence number from any neighbour, whatever its cost. That included the requester. The relay then had a far cheaper neighbour with an older number,
asked it, and turned that one around too. So a number that a sinkhole had inflated moved towards the pump, and the cost rose at every step.

**Fix.** A relay that has a route takes the answer only over a path that adds at most 4 transmissions, which is the gain from which it would send a request itself. Otherwise the request travels on to the pump.

| Seed 21, from 75 to 115 s after the failure | Before | With a limit of 8 |
| --- | --- | --- |
| Requests to a cheaper neighbour with an older number | 21,500 | 2,300 |
| Hops of readings with a salt | 313,000 | 18,000 |
| Wait at a relay beyond 24 transmissions | 220 ms | 35 ms |
| Nodes that regained the dead pump's route, after its withdrawal | 14,000 | 0 |

The second run also had fewer queries after restarts. A sinkhole can still revive a dead pump's route if a neighbour accepts its advert, so the last row may be chance.

**Cost.** An answer that arrives over a far longer path is ignored, and the requester waits for its next request.

**Test.** `RouteTable.RequestMovesTheRouteOnlyToASlightlyLongerPath`.
