# A duty key that nodes can bound

**Problem.** A theft at night should not need the root key. A delegated key would revoke up to N controllers, nodes would enforce
that bound, the root could cancel the key, and what it has revoked would stay revoked. Nothing of it is built. This entry records why the
direct design is unsafe.

**The direct design.** An order carries the delegation (public key 32, limit 2, root signature 64), which leaves room for 10 ids in one
head. A node counts the ids of each duty key, and refuses an order past N or after a cancellation.

**Why it fails.** Whoever steals the key signs N ids for one end of the field and N others for the other end. Each node takes the set that it
hears first and refuses the other. The two states never merge, a key is bound to one state, and so the mesh is cut in two until the root signs the union.
An honest order that races with the cancellation does the same. The damage is an outage of the farm, not N controllers.

No rule avoids this while the state is one growing set: two admissible states must have an admissible union, or they do not converge, and the
union of all sets of N ids has no bound.

| Way out | Cost |
| --- | --- |
| Accept the union from a neighbour's catch-up | One insider then lifts the bound. |
| On a conflict, the N lowest ids count | The thief displaces the revocation of its own device, and the set of revoked ids shrinks. |
| One pump countersigns each duty order | It must be reachable, and a stolen one signs both sets. |
| Duty revocations outside the state digest: the digest has only each duty key's count, which saturates at N + 1 on a conflict or a cancellation, and each node keeps the first N ids that it has seen | Converges, and keeps the bound at each node. An id that reached the whole mesh stays revoked, except at a node that starts with an empty disk after a conflict. It needs a second id set beside the log, with its own floor and checksums. |

The last row is the one to build. Two more things are needed for it. The fast path needs a token chain for each duty key, because a later
token of the root's chain reveals all earlier ones; so nodes must hold the delegation, with its anchor, before the night. And a duty order
cannot name a [final key](final-key.md), because its signer would know that key. Four bits of an order's flags are free for the signer.
