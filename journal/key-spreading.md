# Key offers, and relaying before the signature check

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
hour. Our claim that this bounded the cost was wrong in three ways; see [the review](bugs-review.md).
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
