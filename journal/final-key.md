# A final key

**Problem.** An unreported insider could make the whole mesh replace its key at any time, by offering one of better rank.
[No rule among nodes can refuse it](bugs/link-keeps-different-keys.md), because the far side of a healed partition does the same. That entry
dismissed a key from the authority: it would need 40,000 wraps in each order. The mistake was to think that every node must get the key
from the order. Every node only has to *recognise* it. A few sources are enough, and the key offers do the rest.

## Design

The order signs 8 bytes of the key's commitment and carries the key for up to 7 pumps. The commitment covers the state digest, so the key is
of no use in any other state, and a pump in another state cannot even decrypt it. The authority derives the key from its root secret
and the digest. Two copies of an authority, or two signatures of one state, therefore name the same key, and no two final keys ever compete.

| Where the sealed keys go | Result |
| --- | --- |
| One seal for every pump, in further chunks | Not built. 128 pumps make each order 11 chunks, and 320 such orders do not fit in a node's log. |
| A second flood of seals that is not stored | Not built. A partition that meets its pump later would have lost them, and the flood doubles the airtime. |
| One secret that all pumps share | Not built. Installed identities lack it, and the first revoked pump needs per-pump seals anyway. |
| **As many as fit in the head** | A head had 42 unused bytes of its frame, and an order of one id 129. That is 2 seals for any order and 7 for the usual one. No order gains a chunk. |

The 42 bytes decide the other sizes: flags 1, state tag 1, commitment 8, two seals 32. A second preimage of 8 bytes costs 2^64 hashes
within the life of one state, and would buy one replacement; secrecy does not depend on it. The one-byte state tag only decides whether a node stays awake for a
final key. It is enough because only the stored order with the highest token can name the key of the whole state.

The seal uses the X25519 form of the root key, which every identity has, so there is no ephemeral key and a pump's own key pair works too.

## Should the hand-over still draw a key?

Without a drawn key, the nodes between the hand-over and the first pump adopt once instead of twice. A strip of 3,000 nodes and 75 hops, with the
first pump 19 hops from the hand-over; one seed, 4 rotations:

| Hand-over | Last adoption: mean, worst | From the pump back to the hand-over | Frames per node |
| --- | --- | --- | --- |
| **Draws at once** | 0.98, 1.07 s | 0.28 s | 8.9 |
| Waits 6 reply timeouts, and nobody asks for the key meanwhile | 1.52, 2.52 s | 0.29 s | 7.8 |

I had guessed that the traffic under the drawn key slows the final key down. It does not. And the drawn key's offers are what repairs an order that
is lost on its first hops: without them the order itself stalled for over a second. A drawn key also keeps the
lockout as fast as before where no pump answers. [The key front](key-front.md) has the patch.

## Nodes of one state that differ on the final key

One state can be reached by an order of an earlier release and by the same revocation signed again. A node with the final key would then refuse an
insider's key that its neighbour prefers, for good. So final keys have a rank that no honest drawn key has, an order that only names the key is stored, and
a node sends that order to a neighbour that contests the key. An order of over 3 chunks is not sent that way.

## Results

Last adoption of the final key on that strip, 3 seeds with 4 rotations each:

| Field | Before | After |
| --- | --- | --- |
| Quiet | 1.06 to 1.16 s | 0.97 to 1.18 s |
| An insider with every attack near the hand-over | A later key at any time | 0.92 to 1.92 s |

In the quiet field a rotation takes 8.5 frames per node instead of 7.5, because a quarter of the nodes adopt twice, and the same charge of 11 mC. Nothing
changes between rotations. The key no longer falls behind the order over the whole field, because each pump starts it again.

## What remains

The [replacement limit](competing-keys.md) stays, for states without a final key: a partition without a sealed pump, a mesh that lacks one of the
authority's orders, and the time between a withdrawn table and the next one. An insider can replace the key there as before. If the only sealed pump in reach is
stolen, it can release the final key late, which is one replacement. `fieldmesh status` shows which case holds.
