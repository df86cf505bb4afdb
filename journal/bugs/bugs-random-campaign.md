# Bugs that the random campaign and the full-load runs found

When low power first ran, 70 of seeds 1 to 200 failed. No failure was a wrong delivery, a leaked key or
a repeated nonce. All were missed deadlines. Later campaigns' bugs are in [forwarding](../forwarding.md#bugs),
[crowds](../crowds.md), [link probes](../link-probes.md#bugs), [relay loss](../relay-loss.md),
[long strips](../long-strips.md), [bottleneck relays](../bottleneck-relays.md) and [shared overload](../shared-overload.md).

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
| In a yard of 100, searching calls and hellos saturated the control channel and no route ever formed. | Seeds 1, 18 and 134 | Hellos carry the phase, so no call searches; see also [crowds](../crowds.md). |
| A sampling radio slept again after another node's announcement, and so missed its own call. | The same seeds | Any frame extends the sample. |
| One segment that waited out a fault inflated the retransmission timeout for minutes. | `split_and_heal`: 4 of 10 seeds failed | The estimate is capped by the shorter of the last two round trips. |
| While a thief's forged link acknowledgements destroyed receipts, newer readings waited behind one that had been delivered. | `split_and_heal`, seed 1: 35 s | A retransmission takes the next message along. With the fix above, 10 of 10 seeds pass. |
| Pacing from the first refusal idled a loaded chain of relays. | Seed 121: 212 late messages and no drop | The first pauses are 8 times shorter: 14 late, with the two fixes above. |
| A source listed an order of which it had only a part that never grew, and its neighbours waited for that order for ever. | Seed 11320: 76 nodes never adopted | After 7.5 s without progress, the fetch continues with the source's other orders. |

**Two promises that conflict.** In seeds 10535 and 11410 a pump and a controller both lose their disks, and
the controller is later restored from a backup. Its acknowledged readings are then refilled after newer
ones, which `exactly_once` reports. Suppressing that refill fixes the order but loses acknowledged data,
and `RandomFaultTest` failed with it. [Order across lost disks](../lost-disks.md) has the fix.

**A fix that failed.** Pausing all of a node's transmissions after failures on several links starved
the pump: it sent one frame a second, always a status, and delivered 27 of 5,000 readings (seed 134).

## Late messages after the redesign of medium access

`traffic_flows` failed about five times as often as at `ea10695`. Of 18 such seeds, 11 still failed
when they were traced: 5 strips, 4 yards, a sparse field and a crossing. Nine were on `oqpsk-250k`.

**Strips.** Seed 711617 without its faults had a reading p99 of 23 to 27 s, against 10 to 11 s at
`ea10695`. The work on [current](../steady-state-current.md#the-backlog-flag) had removed the rule that
[keeps busy relays awake](../long-strips.md#keeping-busy-relays-awake) for each other. A packet's
transmission to a sample then succeeded 53% of the time, and one to an awake receiver 75%, on each of 200 hops.

| Option | Reading p99 without faults, 3 seeds | Late messages in 711617, 711757 and 712352, 2 seeds each |
| --- | --- | --- |
| None | 23 to 27 s | 268 |
| Strobes one period longer | 26 to 30 s | |
| No packet joins a pending burst | 30 to 38 s | |
| No drift estimate | 29 to 32 s | |
| Reachability queries after 48 s, not 12 | 23 to 31 s | |
| A backlog sets the flag at once | 20 to 24 s | 91 |
| The flag is set if both ends have a load of 24 | 21 to 25 s | |
| The same from 12 (kept) | 15 to 19 s | 16 |
| From 12, and for a backlog at once | 14 to 19 s | 34 |
| From 6, and at that load for a backlog at once | | 17 |

On three fresh seeds of those scenarios and of 932817, failed runs fell from 11 of 12 to 5, and late
messages from 298 to 60. Scenarios 711617 (up to 34 late) and 711757 (1 or 2) still fail. The cost is a
p99 current of 4.6 mA instead of 1.8 on the strip without faults; `ea10695` drew 2.8. Only
`oqpsk-250k` pays it, because none of the failing strips had another profile.

**Yards, [fixed later](../campaign-margins.md#yards).** In 935898 the control channel collapses after a mass restart with diverged
states. In 100 s, nodes aimed 16,600 order requests and 12,000 statuses at samples, of which 12% and
15% arrived, and only 65 transmissions of chunks succeeded. An aimed strobe has no backoff window, so
the wide window of a dense layout does not limit it. With the rule above, a longer wait after a
failure in a congested dense layout changed the late messages of 5 seeds from 588 to 344 on 935898,
from 213 to 181 on 932288 and from 4 to 30 on 711179, and all 15 runs failed. Without that rule, a
pause of the whole controller for up to 2 contention times failed all 9 runs, and one of up to 6 was
worse. Neither was kept.

**Seed 932858** was an error of the check, which ff6b09e fixed ([review](../test-reviews.md#the-replaced-checks-of-round-10-and-seed-932858)). A controller's pump is revoked at 17 s, and the
controller is assigned to another at 129 s. The deadline of its readings assumes that they could
have gone to that second pump all along.

## Open at af022c4

[A later entry](../campaign-margins.md#open) has the present list for the random seeds.

| Case | What is known |
| --- | --- |
| `rotation_active_thief`, seed 608 at c193c77, node 25306 | A reading sent at 17 s, during the attack, arrived at 124 s; the revocation was at 40 s. The node had a route throughout, and retried every 10 to 20 s. The pump's median latency stayed at 1.3 s after the revocation, while the thief kept transmitting. From 120 s, with no traffic offered, the node handled about 100 route requests per 10 s, its next hop kept changing, and each packet took 7 to 15 s to reach the pump. No single attack causes the slow recovery: on 1,500 nodes it took 5 to 24 s with all, 3 to 35 s with any one left out, and 1 to 3 s with none. |
| Seeds 724123 (c193c77) and 740537 | A routing loop of 30 s. The first is in a dense `oqpsk-250k` yard after a mass restart. |
| Seed 722489 (c193c77) | A node behind one 7 dB link, beside an attacking thief, got the key 0.4 s late. |
| Seed 745109 (e7fdd4a) | A late adoption in an overloaded `oqpsk-250k` yard. The scenario has some violation on 9 of 24 other seeds. |
| Seed 723377 (c193c77) | `eventual_delivery` on a heavily overloaded `oqpsk-250k` field |
