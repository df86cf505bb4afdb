# Recovery from the loss of a busy relay

## Problem

When the busiest relay beside a pump died or was revoked, 1 run in 10 exceeded the target of 2 s, and
the worst of 96 seeds took 16.5 and 28.7 s. [Forwarding](forwarding.md#searches) shows that a larger
search budget did not help. Traces of `relay_revoked` seeds 176 and 188 showed why: the relay bridged
a hole, and the way from the pump to its child was 5 or more hops long. A search reaches 2 or 3.

A full run takes 35 s, so most options were compared on 700 nodes at a slightly lower density, where
holes are more frequent. Reporting commands and readings separately showed two independent tails.

## Commands

60 seeds of the small field. Each cell has the runs above 2 s and the worst time.

| Option | Revoked | Killed |
| --- | --- | --- |
| Search only | 13, 44.5 s | 9, 48.0 s |
| Orphans report to the pump, which tunnels the packets that are stuck in its own queue | 1, 32.3 s | 8, 31.7 s |
| Any stuck relay reports too, and the pump keeps its last packets | 0, 0.5 s | 9, 23.5 s |
| The middle node of a detour reports the detour's target (kept) | Not run | 0, 1.1 s |

**The wrong guess.** We assumed that a packet for a relay beside the pump is stuck at the pump. The
relay often routes through another node, and after a kill the packet waits in the middle of a detour.

| Considered, not built | Reason |
| --- | --- |
| Orphans send their lists of origins | An entry records neither its pump nor its upward relay, and path updates made loops before. |
| Orphans ask their subtrees for keepalives | 1,000 packets at once take the pump several seconds. |
| The pump tunnels every retransmission to all recent orphans | Congestion causes both timeouts and notices, and each retry could cost 500 frames. |

The tunnels cost a controller 56 bytes of RAM. The notices caused four defects of their own:

| Defect | Found by | Fix |
| --- | --- | --- |
| Notices for unreachable pumps took both of a controller's own queue entries for 30 s. | Seed 3813 | They do not count. |
| On long strips they were over half of the packets at the pump. | Seed 15138 | Relays may discard them, and distant nodes send none. |
| A weak sole link queued a notice at each suspicion, ahead of its readings. | Seed 1584 | A notice never crosses the lost relay, and is dropped if the link recovers. That is not the seed's root cause: a thief forges acknowledgements on that link, and the seed failed again after other changes. |
| A revoked insider's notices used up the copies for 90 s. | Review | The revocation removes them. |

## Readings

With the commands fixed, readings still exceeded 2 s in 6 of 40 full-size runs with a kill. Each child
of the relay started its own suspicion timeout only when a sibling turned to it. Route requests went to
siblings with stale adverts, 0.5 s apart. One packet crossed a detour back and forth over 100 times.

Small field with a reading every 12 s. Each row includes those above it unless it says otherwise.

| Option | Seeds | Median, s | Above 1.5 s | Above 2 s | Worst, s |
| --- | --- | --- | --- | --- | --- |
| A link that fails a forwarded request is suspect after 8 failures | 84 | 1.10 | 13 | 6 | 3.08 |
| So is one that is failing when a request arrives; a starved node updates its requesters | 84 | 1.10 | 15 | 4 | 2.36 |
| A new cheapest neighbour is asked at once | 84 | 1.10 | 10 | 1 | 2.17 |
| A failed detour shortens the timeout to 0.4 s | 83 | 0.52 | 4 | 2 | 3.19 |
| Only repeated requests back off; no second detour | 83 | 0.51 | 3 | 0 | 1.68 |
| A starved node's beacon follows within one reply timeout (kept) | 83 | 0.51 | 1 | 0 | 1.64 |
| The kept version, on fresh seeds | 140 | 0.52 | 1 | 0 | 1.72 |
| With 0.4 s for requests too, and no effect on links that are already failing | 140 | 0.52 | 3 | 1 | 2.12 |
| The same, without the updates and the early beacon | 140 | 0.53 | 7 | 2 | 2.18 |

The rows of 83 omit a seed whose late reading came from a node that had no session before the kill. In
the fourth row, the prompt requests used up the backoff, and the next one came 2 s later.

## Result

The scenarios with `duration_s = 71`, which ends the traffic just after the measured window:

| Scenario | Seeds | Median, s | Worst command, s | Worst reading, s |
| --- | --- | --- | --- | --- |
| `relay_revoked` | 176, 188, 190, 2101 to 2147 | 0.54 | 0.83 | 2.00 |
| `relay_killed`, before notices became discardable | 2001 to 2056 | 0.62 | 0.94 | 1.86 |
| `relay_killed` | 2201 to 2256 | 0.65 | 0.66 | 2.87 |

The one run above 2 s is seed 2245. Its reading, sent 9 s after the kill, waited 2.7 s at its origin,
23 hops from the pump.

A reading that the relay holds when it dies needs an end-to-end retry. With the kill at 25 s, when most
round trips date from the first handshakes, that took 2.0 to 2.8 s in 4 of 50 runs. Not tried: children
that keep their last packets, and a timeout that does not count the receipt delay twice.

On a low-power cell of 3,333 nodes without faults (7 seeds), the median current was 0.165 mA before and
after, and the mean of the p99 was 0.327 and 0.323 mA. The later build has other changes too.

## Defects of the downward path in the random campaign

| Defect | Seeds | Fix |
| --- | --- | --- |
| Reverse paths from before and after a route change crossed a link in opposite directions. Both relays held 4 downward packets and refused each other for minutes. | 3588 and 17563; 7 more had the same symptom | After 3 s, a hop that leads no further from the pump ignores backpressure. |
| Two relays had their paths through each other, and commands were dropped as duplicates without a search. The likely cause is a packet that turned back after more than 3 others had overtaken it. | 2452 | A known packet changes no path, and a packet from the path's own neighbour removes the path. |
| A relay kept a path towards a revoked thief although three real packets crossed it. The likely cause is a forged packet that was delayed past the revocation; the wrap from serial 127 to 0 is handled correctly. | 2621 | Each ignored packet ages the entry. |
| After an outage, the pump heard a controller 11 s after a lost request, and waited for the next keepalive. | 7560 | The probe is scheduled, not only tested. |
