# The last nodes of a rotation

**Problem.** At 40,000 nodes, 99% had the key after 1.2 s and the last after 1.6 to 2.0 s. With 300 `false_wake` attackers, some rotations took 5.8 s.
A node's *lag* here is its adoption of the final key, less the median of the nodes within about 500 m. I traced every request, result and retuning of the nodes with the largest lags.

## Causes

| What the trace showed | Change |
| --- | --- |
| A node with 3 neighbours never sensed their tones. A lone wake strobe spends 27% of its time on the wake channel, and a sample lasts 20 us. | After 4 short frames, 3 padded ones precede each: 14%. A neighbour with few links that was not overheard gets a status 25 ms after the offer, aimed at its sample. |
| A status to a suspect link became a search of channel 8: one strobe of 579 ms, because the neighbour counted as awake. Its sender heard neither order nor key. | No such search without a sign of a jam |
| A node among 20 strobing neighbours took no sample. The attempts of its search were one sample interval apart, and each covered its sample. | It checks channel 0 after each attempt |
| A node missed all 12 offers around it, which lasted 24 ms. The probable cause is a beacon, whose strobes last 18 ms. | Beacons wait for the front. About 3 neighbours offer again 16 to 32 ms later. |
| A node with the drawn key then heard beacons under the final one for 700 ms, and did nothing | Any unknown key id during a wave starts a request |
| After a forged wake frame, a radio ignored all wake frames for 1 s, up to 3 times after each rotation. The genuine wave died at such nodes. | It ignores them for two sample intervals |
| Beside several attackers a sleeping node found channel 0 jammed, and had no free scans there. Its neighbours did not know yet, and strobed only there. | Samples keep their free scans |

A node with two keys also sent the last repair's status to neighbours that had shown the final one. It now records the key id of each neighbour's last frame.

## Results

A strip of 1,500 nodes and 38 hops, with rotations 4 s apart. "Before" in the first row is a strip of 3,000 nodes. The changes were not measured one by one, except as noted.

| Field | Before | After |
| --- | --- | --- |
| Quiet: nodes with a lag above 200 ms; above 400 ms | 19; 11 of 36,000 | 2; 0 of 24,000 |
| Quiet: requests for statuses per node | 5.6 | 2.5 |
| A tenth run `false_wake`: p99 of the adoptions | 1.99 s | 0.60 to 0.66 s |
| The same: last adoption | 1.5 to 2.8 s (6 rotations) | 0.6 to 1.6 s (12) |

The shorter pause after a forged frame alone took that p99 from 1.88 to 0.62 s. The later offers alone took the lags above 200 ms from 3 to 0 of 24,000, for 0.33 frames per node.

**Not kept.** An early status to every neighbour that was not overheard: 9 requests per node, because a node hears only half of its neighbours' broadcasts.

**What remains.** In `false_wake_300`, 9 later rotations on 3 seeds took 1.0 to 1.7 s, but the first ones 1.2, 2.5 and 3.0 s, and 2.7 s on a fourth seed of an earlier commit. They start 10 s after the attack. On the small strip,
such nodes sat among several attackers and had moved to channel 8, before any beacon had told their neighbours. A beacon at the start of a jam might remove that; it was not built.

## The charge of a rotation

It had risen from 13 to 18 mC a node at 40,000 nodes. The probable cause is the last repair. Its statuses go to the neighbours that are still silent 0.55 s after a node's offer, and in that field
half of the renewal beacons come later. A trace showed 2 statuses and 4.6 failed requests per node from then on, even after the change above. A strip has about 2.5 requests in all.
Sending them in two stages, first only to the neighbours that were not overheard, saved 4 to 19% of the strip's requests, and was not kept. It was not tried at 40,000 nodes.
