# A flash of 0.1.0 did not show what a corrupt order revoked

**Found by** an independent test of the [fix for early restarts](early-restart-forgets-corrupt-order.md).

**Symptom.** A pump had the only copy of an order, which was corrupt at its upgrade from 0.1.0. After two rotations it
stopped reporting `missing_orders`, and stored the thief's reading.

**Cause.** The key record of 0.1.0 has only the epoch and its digest, so any higher epoch reached the floor.

**Fix.** With such a record, the node holds no key until its orders provably include that state. There are two proofs:

- Some of its orders produce the digest, with the rest of the epoch as the rotation count. It tries the orders of version 1 and then all,
  each time with every subset of the 6 newest that list ids.
- It has an order of the new version 4, by which `rotate --cumulative` states that it lists every revoked id. No such order is older
  than a key of 0.1.0. A restored authority cannot make that statement until it has recovered.

A node whose orders are intact writes its key again with the full floor at the first boot, so it never needs either proof.

**Two regressions,** found by an independent test of the fix, left a node without a key. One had stopped between a compacting order and its key, so
the orders of its digest were no longer indexed; the boot now also tries the log as it was before each of its newest orders. In the other, the
search had added up the sizes of orders that overlapped; it now counts their union.

That test also had an outdated copy of the authority sign the cumulative order. The node now refuses one whose ids and rotations do not exceed its
epoch. A copy that has signed enough other orders still passes, because it [cannot know](outdated-authority-moves.md) that its statement is false.

| Rejected | Why |
| --- | --- |
| Only the search | A cumulative order with further ids hides the subset, and the node would never get a key. |
| Taking any order with enough ids for a cumulative one | A later revocation of two other devices looks the same. |
| Testing each neighbour's id against the digest | It proves nothing if the order had several ids. |

**Cost.** A new version of the order format. If a compacting order with newer ids has replaced the corrupt one on every neighbour, the
node waits for `rotate --cumulative`. While it waits, each new order costs it up to 128 digests.

**Test.** `FirstReleaseFloorTest` in `tests/mesh/epoch/state_floor_test.cpp`. The expected failure had imitated the old record by a current
one with zeros; these tests write the record of 0.1.0.

`KnownIssueCumulativeOrderOfAnOutdatedCopyEndsTheWait` shows the case that an [outdated authority](outdated-authority-moves.md) leaves open.
