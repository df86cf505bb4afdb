# Bounding key replacements

**Problem.** An unreported insider offers a key of better rank every second. With a backoff capped at 15 s,
the mesh never agreed. With the wake wave each replacement also costs every node a second of listening.

A node cannot tell the insider from an honest relay at the end of a bridge. A plain limit on replacements
leaves nodes frozen on different keys, because the insider chooses who sees the last one.

| Design | Result |
| --- | --- |
| Generators sign their keys, and two keys from one signer prove a fault | The only sound bound. Not built: device keys are X25519, a proof takes 165 bytes, and each hop would verify for 60 ms. |
| A key derived from the state, after a limit | Not built: the revoked thief could derive it too. |
| A token bucket (14, then one per 5 s), and 20 first keys per neighbour | Agrees, but costs each node 250 mC: 0.07 mA over an hour. |
| Episodes of 2.5 s, a pause of 15 s, and 16 first keys per neighbour | Last replacement after 39 to over 125 s. Neighbours with a weak link to the insider rarely get its keys, so their quota lasts. Honest timeout keys hit the pause: 20 s in 2 of 8 runs. |
| The same with a pause of 5 s, and after the first episode 20 keys divided by the session count (9e7e570) | Agreement after 25 s, worst 100 s, on 200 nodes. On a sparse strip 11 of 40 seeds never agreed: the insider has a quota at each neighbour, and their sum exceeds that of an honest bridge. |
| **One free period, and then only keys that two neighbours show or that last 2 s** | 4.7 s, worst 9.8 s. On the strip 8.2 s, worst 59 s, and all 40 agree. |

The mistake in the first designs was to count keys. What separates the insider from a relay is that it abandons
each key. The strip's worst case is a key from the last moment of the free period, which then waits 2 s at
every bridge.

**Fewer honest competitors.** The order now travels without the key. If the generator dies in between, every
node times out. With a uniform delay thousands would generate a key before the first one reached them. Each
earlier twelfth of the range is now half as likely, so the number of keys grows only slowly with the mesh.

**What remains.** The bound is on the number of replacements, not on their time. An insider that lets each
key settle can use its quota whenever it likes.
