# The key front

**Problem.** The key crosses a hop more slowly than the order, so it arrived ever later across the field. The [final key](final-key.md) starts again at
each sealed pump, which bounds that lag, but it must also travel *back* from the first pump to the hand-over.

## Which pumps get a seal

40,000 nodes, 12 pumps in a grid, 7 seals at even steps over the ids, and the hand-over in a corner. One seed, 4 rotations, 127 hops:

| Pump in that corner | p99 of the adoptions | Last node near the hand-over | Last node to store the order |
| --- | --- | --- | --- |
| Has a seal | 1.18, 1.23 s | about 0.9 s | 1.47, 1.79 s |
| Has none | 1.43, 1.19 s | about 1.6 s | 1.65, 1.94 s |

So the corners matter. I expected farthest-point sampling to find them, and a test showed that it misses up to two of the four, depending on its
first pump. The corners are now chosen explicitly. That run has not been repeated with them.

## Time per hop

A strip of 3,000 nodes; the time from the pump's adoption until the key is back at the hand-over, 19 hops away. 4 rotations for each seed.
`key-front.patch` selects these variants by environment variables, and applies to c52de616.

| Variant | Seeds | Key back | Last adoption: mean, worst | Kept |
| --- | --- | --- | --- | --- |
| Keyed BLAKE2b for each pad (hand-over waits) | 1 | 0.287 s | | |
| **The pairwise key in the hash's input: one block, not two** (hand-over waits) | 1 | 0.256 s | | Yes |
| Neither change, hand-over draws | 1 | 0.283 s | 0.98, 1.07 s | |
| One block, and 8 backoff slots instead of 32 | 2 | 0.273 s | 1.32, 2.77 s | No |
| One block, 16 slots, and no wrap for a neighbour that has had 2 | 2 | 0.261 s | 1.05, 1.25 s | No |
| One block, 8 slots, and broadcasts 1.5 intervals after the strobe, not 2.5 | 2 | 0.251 s | 0.98, 1.27 s | No |

The shorter backoffs gain 0.06 s at p99 and lose it at the last node. Not built: a wake strobe before the hand-over's signature check. It gains 29 ms at a
controller and 1 ms at a pump, and a damaged copy of an order would use up the token of the intact one.

## What remains

At 40,000 nodes, 99% have stored the order after 0.92 to 1.30 s, and have the key 0.1 to 0.25 s later. The last adoption, 1.48 to 1.95 s, belongs to 5 to 20 nodes that store the order up to 0.9 s
after the rest, and then have the key within 10 ms. They have probably slept through the wake wave; [a later entry](late-adoptions.md) traces them. Each offer also waits
1.3 ms for the key's flash write, which could follow the transmission.
