# Bugs that the random campaign and the full-load runs found

When low power first ran, 70 of seeds 1 to 200 failed. No failure was a wrong delivery, a leaked key or
a repeated nonce. All were missed deadlines. Later campaigns' bugs are in [forwarding](forwarding.md#bugs),
[crowds](crowds.md), [link probes](link-probes.md#bugs), [relay loss](relay-loss.md),
[long strips](long-strips.md), [bottleneck relays](bottleneck-relays.md) and [shared overload](shared-overload.md).

| Bug | Found by | Fix |
| --- | --- | --- |
| A path update replaced entries at nodes that were themselves on the listed paths, so commands looped for 1,023 hops. | `hop_limit` drops in `standin_1000` | Only nodes upstream of the lost relay replace entries, and hops of falling rank count 32 times. |
| A pending hello was still sent to a node after its revocation. | The air check `revoked_addressed`, 24 of 48 seeds | Revocation removes entries without a session too. |
| A node that knew itself revoked adopted keys from another thief. | `key_withheld`, seed 27 | It adopts nothing, and stops transmitting after 15 s. |
| A detour through a node that was also on the path was dropped as a duplicate, or left a loop in the reverse path. | Seeds 121 and 129: on 150 hops almost nothing arrived | Detour relays neither deduplicate nor learn, and the target learns the true previous hop. |
| An advert with an inflated sequence number was ignored, so the sender's earlier advert stayed in force for ever. | Seed 7: 635 messages never delivered after a sinkhole's revocation | A rejected advert is a retraction. |
| One end closed a session while its beacons kept the link alive at the other, which lost every packet sent over it. | Readings of 81 s on 3,333 nodes | A node missing from the beacon's filter queries. A recently heard session is not closed. |
| Path updates were sent only for the selected next hop, although traffic is spread over several. | A command of 26 s after a revocation | Any feasible neighbour in use triggers them. |
| Answering a query reset the query backoff. | 92,000 statuses in seed 144 | Answers keep the attempt count. |
| In a yard of 100, searching calls and hellos saturated the control channel and no route ever formed. | Seeds 1, 18 and 134 | Hellos carry the phase, so no call searches; see also [crowds](crowds.md). |
| A sampling radio slept again after another node's announcement, and so missed its own call. | The same seeds | Any frame extends the sample. |
| One segment that waited out a fault inflated the retransmission timeout for minutes. | `split_and_heal`: 4 of 10 seeds failed | The estimate is capped by the shorter of the last two round trips. |
| While a thief's forged link acknowledgements destroyed receipts, newer readings waited behind one that had been delivered. | `split_and_heal`, seed 1: 35 s | A retransmission takes the next message along. With the fix above, 10 of 10 seeds pass. |
| Pacing from the first refusal idled a loaded chain of relays. | Seed 121: 212 late messages and no drop | The first pauses are 8 times shorter: 14 late, with the two fixes above. |
| A source listed an order of which it had only a part that never grew, and its neighbours waited for that order for ever. | Seed 11320: 76 nodes never adopted | After 7.5 s without progress, the fetch continues with the source's other orders. |

**Two promises that conflict.** In seeds 10535 and 11410 a pump and a controller both lose their disks, and
the controller is later restored from a backup. Its acknowledged readings are then refilled after newer
ones, which `exactly_once` reports. Suppressing that refill fixes the order but loses acknowledged data,
and `RandomFaultTest` failed with it. [Order across lost disks](lost-disks.md) has the fix.

**A fix that failed.** Pausing all of a node's transmissions after failures on several links starved
the pump: it sent one frame a second, always a status, and delivered 27 of 5,000 readings (seed 134).
