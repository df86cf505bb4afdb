# Key offers, and relaying before the signature check

This entry describes ea10695. [The wake wave](wake-wave.md) has replaced its design.

**Problem.** The baseline spends 130 frames per node and 11 to 27 s at 40,000 nodes. The floor for
verifying before relaying is 4.2 s, which is above the 4 s target.

## What each step gained

`standin_1000`, seed 1, receivers always on, one channel; 21 hops, floor 0.73 s.

| Design | Last adoption | Frames per node |
| --- | --- | --- |
| A status to every neighbour | 1.83 s | 75.9 |
| Broadcast offers, verify first | 0.88 s | 2.5 |
| Broadcast offers, relay first | 0.39 s | 3.7 |

Offers were only 1.1 of those 3.7 frames. The rest were repairs. A node that is verifying hears at most
8 frames, so it underestimates who has been served, and it sent a status to every routing neighbour
with fewer than three overheard wraps: 5,114 of them on 3,333 nodes, where only 212 nodes had to ask.
Counting common neighbours from the beacon's filter as chances too cut 3.03 frames to 1.72.

On a strip of 1,000 nodes, two seeds each, one change at a time:

| Change | Last adoption | Frames per node | Kept |
| --- | --- | --- | --- |
| None | 0.46, 0.43 s | 2.38, 2.32 | |
| Announce briefly and send on a data channel | 0.45, 0.38 s | 1.81, 1.91 | Yes |
| Jitter of 4 ms, not 8 | p99 0.37 s, not 0.43 | 2.37, 2.41 | Yes |
| Jitter of 14 ms | 0.53, 0.77 s | 2.40, 2.16 | No |
| Repair below 4 chances, not 5 | 0.61, 0.45 s | 1.85, 1.93 | No: the last node sets the number |
| Half the backoff window | 0.53, 1.60 s | 2.40, 2.39 | No |

## Safety of relaying first

The key is bound to the state that the order would produce, and is taken from and wrapped for only
nodes unrevoked in it. A genuine order therefore causes exactly the wraps that verifying first would,
and a forged one moves a key that nobody adopts. The Spin model checks this. The price is that a
forgery outruns its own detection and reaches the whole mesh, so each node then verifies first for an
hour. Our claim that this bounded the cost was wrong in three ways; see [the review](bugs/bugs-review.md).
An insider can always downgrade the next rotation to verify-first, which is the second row above.

## In low power

With every node announcing its offer for a whole sample interval, the announcements jammed each other:
1.66 s for 14 hops, and the queries that followed cost nodes their routes. Now a random few announce at
length, whoever hears them stays awake, and the others send short offers: 1.34 s with no route lost.

We did not build a separate authenticated wake-up wave. It would pay the same interval per hop as an
announced offer, which already carries the key, and its first frame would have to go out under a key
that its sender knows is superseded.

| On the strip, 32 ms interval | Median adoption, two seeds |
| --- | --- |
| Half the waking probability | 1.75, 1.81 s |
| Initial guess | 1.44, 1.30 s |
| Twice (chosen) | 1.24, 1.24 s |

## Rank includes the key's origin

A node that loses power between an order and its key generates one after its restart. With a plain
lowest-hash rank that key would re-key the whole mesh half of the time. The generator now grinds two
bits of the commitment, so a timeout key always loses, and the wire format needs no field for it.

## The slowest nodes

| Cause | Change | Measured on | Before | After |
| --- | --- | --- | --- | --- |
| Nodes behind the front offered as early as those at it | Delay inversely proportional to the unserved neighbours | 3,333 nodes, always on, 36 rotations: p99 | 0.34 s | 0.27 s |
| In low power, a front node often drew no announcement | That delay, wraps for sleeping neighbours first, and always announce for two of them | Canal, `oqpsk-250k` | 35 to 41 s | 32 to 37 s |
| A lost offer on a sparse link waited a reply timeout | Repair after two hop times in low power | The same | 32 to 37 s | 29 to 30 s |
| A sleeping node heard only collisions, and waited for a beacon | About two neighbours announce again later, for 0.12 frames per node | 2,000 nodes, 36 to 48 rotations: mean of the last adoption | 2.1 s | 1.6 s |
| A long boundary generates dozens of keys, and a node adopts up to 9. The backoff from the fourth recurred on every hop. | Ten immediate replacements | Heal of 8,000 nodes along 24 km, low power | 4.6, 6.2, 17.0 s | 6.1, 4.0, 5.5 s |
| An order of 34 ids leaves room for 2 wraps | Up to 4 offers in a burst, for 5.9 frames per node instead of 4.2 | Strip of 73 hops, `oqpsk-250k` | 12.7 s | 11.0 s |

Making the radio wait when it had heard two announcements gave 1.95 s on the fourth row, within the
noise, and was not kept. The last rotation figures in this file are from short runs with several
rotations each; `docs/performance.md` has the full cases.

**Frames per node at 100,000 nodes.** The 1.9, against 1.5 at 40,000, does not come from the pump
count: 10,000 nodes give 1.35 with 3 pumps and with 30. That scenario rotated 10 s after traffic began,
so two thirds of the steady-state window had no load. The same timing gives 1.41 on 10,000 nodes and
1.5 instead of 1.3 on 3,333. It now rotates at 30 s.
One run of 100,000 nodes with a 70 s warm-up then gave 1.66: 1.11 offers, 0.52 statuses and no
beacons. 40,000 nodes give 1.44 with the full warm-up and 1.59 with 50 s, so the rest is probably the
warm-up. That was not confirmed with a full-length run.
