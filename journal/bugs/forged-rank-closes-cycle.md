# A forged rank closed a cycle of next hops

**Found by** the random campaign: seeds 31011865, 31008574, 31015177 and 31017806 of 10,000 violated `routing_loop`.

**How it showed.** Two honest neighbours were each other's next hop for over 30 s, while a thief with the epoch key forged beacons.

**Cause.** The thief repeats a node's beacon with the next counter and a rank of one hop. That makes a descendant feasible.
The true beacon with that counter is then dropped as a replay, so the false rank stays.
The existing defence compares an advert with the route's cost baseline. A node has none in its first seconds, and a sinkhole can lower it.
In seed 31011865 the link then became mismatched, so that no advert could correct the cycle.

**Fix.** An honest rank never rises under one sequence number, so a rise shows that an advert was false. `Router::detect_false_rank()` looks for one in
the adverts that the router applies, and in a dropped beacon that has the last accepted counter. After a rise, and until its next state, the node:

- asks its next hops, and each that it selects later, for a sealed update;
- answers a beacon that lowers a rank by about one hop with a query, instead of applying it.

The first three seeds now violate no check. With the radio seeds 1 to 36, the scenario of 31008574 had a cycle in 24 runs and that of 31011865 in 4. Now neither has one.
In 102 short random scenarios, 89 have the same radio totals, 13 send 17% fewer to 9% more frames, and no verdict changes.

To verify every fall of a rank would need no evidence, but would add queries to every honest mesh. We did not try that.

**Cost.** About 300 bytes of firmware code, and the queries near an insider.

**Tests.** `FalseRankTest` and `test_forged_beacons_cause_no_lasting_loop`.

## What remains

- The rule is off in a dense layout. With it, seed 31017806 had no cycle, but sent 12% more frames and had 9 late messages, and the yard of seed 763178 also missed its
  lockout deadline. Those are single runs, so chance is not excluded. The expected failure is `test_loop_in_a_yard_ends_within_30_s`.
- A forged rank holds until the node has seen a rise. If only one beacon is forged, that takes until the victim's next beacon, up to 40 s.
- A forged sequence number is no rise, and the simulated thief does not forge one in another node's name.
