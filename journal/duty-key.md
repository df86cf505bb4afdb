# A duty key that nodes can bound

**Problem.** A theft at night should not need the root key. A delegated key would revoke up to N controllers, nodes would enforce
that bound, the root could cancel the key, and what it has revoked would stay revoked. This entry records why the
direct design is unsafe, and what was built instead.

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

The design starts from the last row. The fast path needs a token chain for each duty key, because a later
token of the root's chain reveals all earlier ones; so nodes must hold the delegation, with its anchor, before the night. And a duty order
cannot name a [final key](final-key.md), because its signer would know that key.

## The design

This is the first version; [retired keys](#orders-that-cross-a-cancellation) came later. One duty key is in force at a time, with at most 25 ids. [docs/duty-key.md](../docs/duty-key.md) has the rules.

- **The state gains a third part:** the key's serial, and either its set of at most N ids or the mark *closed*. The union of two sets is closed if it exceeds N, and a
  higher serial replaces everything. That is a join-semilattice, so the mesh converges without the root. Unlike in the last row above, the digest covers the ids until the key is
  closed. With only a count, two sides that have revoked different ids would share a key, and `lockout` could never say "Yes".
- **A node refuses more than the digest covers:** every id that it has ever applied. The order that closes the key is stored as *evidence*, with a flag outside
  the signature, and revokes nobody. Without the flag, compaction changes the sequence of the log, and a restart would apply another N ids. A receiver takes a flagged
  order only once it has the ids that make it exceed the limit. So a node with an empty disk copies its neighbour's set, unless two of its neighbours have conflicting sets.
- **Duty orders are ordinary orders** with no ids and rotation count 0, whose words are read separately. The flood, the catch-up, the store and the floor needed no new case.
- **The duty key's tokens are the last 64 indexes** of the 16-bit range, so wake frames keep their format.
- **"No pump":** a node knows no roles of distant ids, so the delegation lists the pumps and the highest id that was issued.

| Rejected | Why |
| --- | --- |
| Each duty order carries the controller's certificate | One id per order, a second signature check at each node, and 4 MB of certificates beside the key for 40,000 devices |
| After a cancellation, take duty orders only from a neighbour's catch-up | One insider then uses the cancelled key. This was adopted later, see below. |
| Keep the ids in the digest after a cancellation | A node that has missed both cannot tell an order from before the cancellation from a later one. Only the root can, so it takes the ids over first. |
| Count duty ids in the floor's buckets | No neighbour supplies a corrupt order of a cancelled key, so the node would never hold a key again. |

## What the checks found

- I claimed that the evidence flag keeps every id that has reached the whole mesh. Spin refuted that: a node with an empty disk between two conflicting sets fills its limit
  from both. No rule at the node can rank the orders, because the thief signs any sequence number. So `lockout` says "Unknown" for a closed key, until the root takes over.
- Random scenarios with a stolen key corrupted a node's delegation and its stored key together. The node then returned to the provisioned key, although it held duty orders. Such an
  order now proves that the delegation is missing, and the node holds no key.
- 59 of 60 such scenarios keep every promise that they keep without the key. In seed 8 the checker takes the key of epoch 0, which a corrupt node reports and retires at once, for an adopted one,
  because with a `[history]` no node has reported it before. The checker now skips a report of that key if the node's next event retires it.
- The first model had keys, and did not finish with three nodes in 10 minutes. Secrecy needs only that equal digests imply equal refusals, which takes 550,000 states.

## Cost

Seconds to the last adoption on the strip of 3,000 nodes, for four orders in each of seeds 1 to 3, at f2da7f0b:

| Signer | Median | Range |
| --- | --- | --- |
| Root | 0.72 | 0.67 to 0.78 |
| Duty key | 0.78 | 0.71 to 1.36 |

My guess for the difference, which I have not traced: the duty order's key starts only at the hand-over, and a final key also at the pumps. The image needs about 1.2 KB more RAM, 1 KB of it for the 250 ids.

## Orders that cross a cancellation

**Problem.** In the first version a higher serial replaced the duty state. A confirmed order behind a partition [was then lost without an alarm](bugs/duty-order-crosses-delegation.md).

An honest order that was cut off looks exactly like one that the key's thief signs later and hands to a node that is cut off. So a design either loses the first or admits the second.
Admitting it costs at most the rest of the key's limit, which the thief could have used a minute earlier. Losing it leaves a stolen device in the mesh.

| Option | Result |
| --- | --- |
| Controllers report their unproven ids in confirmations, and pumps in summaries | Not built. The thief keeps the key until the root acts. It needs the old delegations for the proofs anyway, two new message formats, and a way to void each false report. |
| Late orders count from any source | A cancellation then has no effect. |
| Late orders count for ever, from neighbours | Ten years of key files and one insider revoke 25 controllers for each file, and the delegations fill the log. |
| Nodes forget a key after 7 later serials | The same silent loss, after a longer partition |
| The authority voids a key by itself, with a pump's proof that every device has confirmed | Not built. One dead controller prevents that proof, so it needs the manual way too. |
| **Late orders count from unrevoked neighbours, until the root declares the key void** | Chosen |

- **The state has a set for each key that is not void,** and the delegation carries the highest void serial in two bytes that its limit did not need. The authority refuses to sign an eighth serial
  that is not void, so no key ends except by `--void`.
- **An unused retired key is not in the digest.** Otherwise a delegation that was signed and never submitted would cost every later state its final key. So a node may lack that delegation, and stores it
  without a change of state when a neighbour offers it.
- **Retired keys are read from flash,** and only their summary is in RAM. An array of seven would take 1.1 KB.
- **A closed key is in the digest,** so every pump can say "Unknown" and raise the alarm without any report. Before, only a pump that held one of its ids did, and any cancellation ended that.
  One stolen controller cannot cause this without the duty key, and one order of the root ends it.
- **A late order's token is ignored.** It belongs to another chain, and would have taken the fast path from the key in force.

Spin checks the new property `completeness` in 2.1 million states for three nodes, and finds the old bug when retirement drops the ids.

**Cost.** The image needs 12 bytes more RAM. A late order does not take the fast path: on a grid of 40 x 2 nodes it reaches the far end 2.7 s after the heal,
or 5.2 s in low power (one seed each). Each retired key takes room from the revoked ids until it is void.

**What remains.** `--void` is the root's statement that no further order of that key counts. An operator who voids a key during a partition, without `lockout`, discards an order that is cut off.
For a closed key, the ids that its holder has signed come from the key's file, because the thief can give each node another set.
