# Removed routes delayed route requests

**Found by** an independent review of the routing code, which saw a delivery take 131 s after two long
outages.

**How it showed.** A relay that had lost an unused route waited 88 s for its first request after 20
other routes had expired, and 128 s with 32 pumps. Controllers behind it had no route meanwhile.

**Cause.** The delay was 4 s per entry of the route table. `add_route` appended an entry even if a freed
one existed, so each outage that removed and restored the routes made the table longer. The delay also
had no upper bound, and passed the 120 s of a recovery from 30 pumps on.

**Fix.** Freed entries are reused, the delay counts only routes that exist, and it is at most 32 s.

**Cost.** With more than 8 pumps, lost unused routes are requested more often. The limit of one request
per 4 s for other pumps still bounds the total.

**Tests.** `RouteTableReuse.FreedEntryIsTakenBeforeTheTableGrows`, `RemovedRoutesDoNotDelayARequest` and
`RequestAmongTheMostPumpsLeavesTimeForARepair`.
