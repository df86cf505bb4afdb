# Updates over the air

Every release had changed the radio protocol, and each upgrade meant a visit to every controller. The goal was 320 KiB on 40,000 nodes in
10 minutes for 200 mC each, with readings flowing, and a path that survives later protocol changes.

## The floor

Calculated from the model, for 1,576 chunks: erasing 25 mC, writing 12, the receiver's CPU 7, receiving 14, and sending one copy 37 with its CPU.
That is 95 mC, and the flash and the CPU take 40% of it. A chunk occupies the CPU for 3.7 ms and the air for 1 ms, so the receive queue of 8 frames
limits a burst, and the radio does not.

## Choices

Only the chosen designs were built. The other rows are estimates.

| Question | Chosen | Set aside |
| --- | --- | --- |
| Transport | Unicast bursts that the receiver asks for | Broadcast, as in Deluge, would save about 25 mC of sending. It needs a wake strobe or awake receivers for each burst, repair rounds for 15 receivers with bursty loss, and a group key that a stolen node has. |
| Authenticity | A hash chain with 16 bytes in each chunk (7%). Each chunk is verified before it is written, with no buffer. | A Merkle tree or hashes by page need 4 KiB of RAM or store unverified data. They allow any order, which a unicast does not need. |
| Frozen part | The messages, and one extra session type that carries them | Freezing the link handshake would freeze the statuses and epochs in it. Using only the frozen session would put every transfer behind unauthenticated adverts and a handshake budget that a thief can empty. |
| Discovery within a version | A unicast offer to each neighbour: authenticated, acknowledged, and silent in a field without updates | A Trickle broadcast costs every node for ever, and a thief can forge it. |
| Slots | Two in the external flash, and a copy into the program flash | A swap needs a journal of its progress. A copy can be repeated from the start. |
| Serial | The seconds since 2025 | A counter in the authority's file repeats after a restore, and a node that is behind would accept the repeated one. |
| Compression, deltas | None | The goal's image is incompressible, and a real one meets it uncompressed. A decoder would be frozen into the bootloader, which has 1 KiB left. |

An activation is a second object of the same protocol, because the ids of a block do not fit in one frame. An image confirms itself when any node
answers it. A route to the pump would be a stronger test, but the first node with a new protocol has none, and would always revert.

## What went wrong

All on a strip of 1,000 nodes and 40 hops, with one pump, unless stated. The simulator's update flash starts full of old data, so every page is erased.

| Symptom | Cause | Change |
| --- | --- | --- |
| The slowest node took 357 s, and the 99th percentile 268 s | Probably a node whose sources were all busy; not traced | An urgent request may be the third or fourth client. A burst that fails halfway is continued. |
| One node in a thousand never finished | A stall was counted in requests. On a weak link, retries 75 ms apart made it one within 2 s. | Stalls are measured in time. |
| The same, at a node with one neighbour | Its polls while that neighbour was itself waiting used up its budget at the source. | A status costs a quarter of a burst, and the budget is five images. |
| A chain of 16 stopped for 7 s | Two lost answers removed the only candidate before the manifest had arrived. | Only a status or a bad part removes a candidate. |
| A transfer did not continue after its source had changed its protocol | A node serves once it is reconciled, and without a neighbour of its own version it never is. | It serves 12 s after its boot at the latest. |
| The same after a restart | The node took an advert from a neighbour with a stale session for a hint, and answered on the dead link. | An advert always leads to the frozen session. |
| A stalled node ignored the offer of its returned source for a minute | The round robin gave the turn to a neighbour that had nothing. | A stalled fetch prefers candidates. |
| A yard of 150 nodes had no complete image after 900 s | The pace followed the contention time, which is nine times as long there. | It follows a quarter of that: 356 s and 185 mC, with a reading p99 of 0.26 s. |
| A node of another version had no image for up to an hour | One reply to its frozen hello was lost. | The hello is sent up to 3 times. |
| 2% of random scenarios sent a hello to a revoked node | That retry did not check the revocations again. | Each handshake frame does. |

The drain test first passed no limit, because a thief among eight neighbours asks each too rarely to use up its budget. With one neighbour, the
victim falls from over 2,000 frames in 300 s to under 300.

## The tail of the charge

Without readings, a node's charge above its baseline is that of the update alone. On 1,000 nodes it is 63 mC for a node that serves nobody, and
about 45 mC more for each client. Of the nodes, 29% served none, 37% one, 32% two and 2.5% three. The highest charges had a client behind a weak link.

| 2,000 nodes without readings, seed 1 | Last node | Charge: mean, p99, most |
| --- | --- | --- |
| An urgent client stays for the whole image | 201 s | 113, 192, 226 mC |
| It looks for another source after 24 requests (chosen) | 202 s | 114, 181, 238 mC |
| The same design at af1e059c, after changes of the medium access | 210 s | 115, 186, 245 mC |
| There, a client behind a weak link counts as two | 196 s | 113, 177, 250 mC |

The last row is `updates-weak-links.patch`. On 1,000 nodes with 30% loss, it raised the mean from 136 to 143 mC and the time from 267 to 281 s, and it
lowered only the p99, from 223 to 211 mC. No variant lowers the maximum, which differs by 20 mC between runs.

## Results

320 KiB at the full reading load, seed 1. The charge of single nodes includes a rotation and the shifts of the relays' load, so its tail is an upper bound.

| Field | Staged: median, last | Charge: mean, p99, most | Reading p99 | Rotation |
| --- | --- | --- | --- | --- |
| 10,000 nodes, 3 pumps, 67 hops | 238 s, 294 s | 138, 228, 502 mC | 1.6 s | 0.9 s |
| 4,000 nodes, 2 pumps, 110 hops | 273 s, 368 s | 151, 272, 546 mC | 2.2 s | 1.6 s |
| 10,000 nodes, 3 pumps, 480 s, at af1e059c | 245 s, 293 s | 149, 269, 725 mC | 1.2 s | 0.7 s |

The first two rows predate the short energy samples. With those, two runs of 40,000 nodes aborted in the medium's check for overlapping frames, which 97dcc3d3 fixed.
A third run did not end within 880 s on 32 cores. The mean charge meets the goal of 200 mC, and the tail does not.

On the strip of 1,000 nodes, the reading p99 rose from 0.83 s to 1.2 s during an update. The mean charge is 1.6 times the floor, and a node that serves two
others exceeds 200 mC. A field that has never had an update sends no update frame. One that holds an image sends an advert an hour, by calculation 0.0007 mA.
The controller's image grew by about 17 KiB of code and 1 KiB of RAM.
