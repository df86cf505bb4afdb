# The authority runs the node's code before it signs

**Problem.** An independent test had the authority sign a move of 8,000 controllers that no node could store. The authority added up
a node's bytes, hashed its state and looked up its standbys with code of its own, and each copy had missed a case.

**Design.** `NodeModel` is a real `RevocationLog` on a flash in memory, built from the ledger with placeholder signatures, so a dry run
needs no passphrase. `plan_orders()` applies each order to it, and takes the room and the final key's state from it. `fieldmesh standby`
calls `resolve_standbys()` on it. Whatever the nodes lack after a withdrawal is *pending*, and the next plan repeats it.

| Option | Why not |
| --- | --- |
| Add the missing comparison to `record_assignments` | It leaves the other copies, and refuses a move of 4,500 where 280 orders of 16 ids only need compaction. |
| Keep the signed orders in `authority.json`, and replay them | Exact, but a withdrawal needs every order that was ever covered, and earlier files have none. The model's orders have as many seals as fit, so its log is an upper bound. |
| Accept only tables that leave room for 65,536 ids | Those need up to 78,000 of 80,000 bytes, which leaves about 500 moves instead of 8,000. |
| A larger log | A full table and all ids need 107,000 bytes instead of 84,000: 6 more pages, and a new flash layout on every controller. |
| Pack tables too | By estimate 8,000 moves would still take 8,000 bytes, which is 6,000 too many, and every lookup in the firmware changes. |

So the two limits cannot both hold, and **the revocation wins**: it ends single moves, 512 at a time, after a preview. That starts
beyond about 43,000 revoked ids with 8,000 single moves. A move must leave room for 8,192 ids, so the next revocation never undoes it.

**What remains.** Retired duty keys reserve up to 3,500 bytes each, for orders that the authority cannot know. A revocation does not use
that reserve, because nodes that hold those orders would lose their key. It is [refused](bugs/retired-keys-take-room.md) and names `--void`. Ids above 319,487 still count twice.

**Wrong guesses.**

- An order that only compacts changes no state, so no node relays it. It has to raise the rotation count.
- After compaction the model could store the table that the nodes had refused, and so did not repeat it. A test found that; the refusal now makes it pending.
- The order that repeats something pending can itself be withdrawn. `repeated_orders` records that.

**Cost.** A plan copies the ledger: signing 2,850 orders up to 65,536 ids takes 25 s, or 9 ms each, nearly all of it in that copy.
