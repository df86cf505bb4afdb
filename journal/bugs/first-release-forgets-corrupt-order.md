# A flash of 0.1.0 did not show what a corrupt order revoked

**Found by** an independent test of the [fix for early restarts](early-restart-forgets-corrupt-order.md).

**Symptom.** A pump had the only copy of an order, which was corrupt at its upgrade from 0.1.0. After two rotations it
stopped reporting `missing_orders`, and stored the thief's reading.

**Cause.** The key record of 0.1.0 has only the epoch and its digest, so any higher epoch reached the floor.

**Fix.** With such a record, the node holds no key until some of its revoked ids produce the digest, with the rest of the epoch as the rotation count.

- It tries the orders of version 1 and then all, each time with every subset of the 6 newest that list ids.
- Before a new order replaces others, it adds subsets of that order's ids to the same two sets: the ids that no stored order lists, then each single id,
  then the smallest and largest subsets of 128 ids, until it has hashed 262,144 ids.

A node whose orders are intact writes its key again with the full floor at the first boot, so it never needs either proof.

**Two regressions,** found by an independent test of the fix, left a node without a key. One had stopped between a compacting order and its key, so
the orders of its digest were no longer indexed; the boot now also tries the log as it was before each of its newest orders. In the other, the
search had added up the sizes of orders that overlapped; it now counts their union.

**Two failed attempts** trusted the authority. An order of version 4 stated that it listed every revoked id, and ended the wait. That test had
an outdated copy of the authority sign it, which let the thief in. The node then required its ids and rotations to exceed the awaited epoch, but
a copy that had signed enough other orders still passed: it [cannot know](outdated-authority-moves.md) that its statement is false. The search
among the order's ids replaced that statement, and version 4 is no longer signed.

**A third regression,** found by an independent test of that search, left a node without a key after `rotate --cumulative`. The loop over single
ids spent its limit on the ids that were already stored, from about 500 of them. It now skips those. The lost order did not help afterwards either:
it was redundant, and the cumulative order had replaced the intact orders that the digest also needs. While it waits, the node now refuses an order
that would replace those without a proof, and stores a redundant order of version 1.

**A fourth regression** remained from the removal of version 4: that search failed for several lost ids among newer ones, such as 8 among 8.
But a corrupt record is still on the flash, and a flipped bit changes at most one of its ids. The node now first tries the ids of the new order whose
bytes occur in the pages of 0.1.0, outside the intact orders, and then adds or removes one id, two, and so on, within a second limit of 262,144 hashed ids.
These bytes are not trusted: only the digest ends the wait. The search alone was not enough, because maintenance discarded the page once a newer order
was stored. The orders' maintenance now waits until the key of 0.1.0 is replaced, which also keeps the proof through a restart before the new key.

| Rejected | Why |
| --- | --- |
| Only the search among whole orders | A cumulative order with further ids hides the subset, and the node would never get a key. |
| Taking any order with enough ids for a cumulative one | A later revocation of two other devices looks the same. |
| Only searching a redundant order | The intact orders may be erased by then, and two lost orders arrive one at a time. |
| Taking a neighbour's word for the old state | If the cumulative order is from an outdated copy, that neighbour can be the thief. |
| Digests of earlier states in the cumulative order | The authority of 0.1.0 kept no history, and the node may have had only some of its orders. |
| Testing each neighbour's id against the digest | It proves nothing if the order had several ids. |

**Still open.** If the damage has destroyed several of the ids, as a zeroed sector does, and the only order that still lists them also has newer ids
that the node has never had, the search can end without a proof: 8 among 8, 5 among 20, or over 128 with one. A digest cannot be inverted, and the subsets grow exponentially. The node then has no
key until the lost order is submitted to it. That fails too if it has stored more than 6 newer orders that the authority of 0.1.0 signed.
`KnownIssueIdsOfADestroyedOrderAreNotFoundAmongNewerIds` shows the failed search.

**Cost.** While it waits, each new order costs it up to about 32,000 short digests and two scans of its old pages, and a new order may wait for an erase.

Submitting the lost order also fails if newer orders have filled the node's log. That is from reading, and has no test.

**Test.** `FirstReleaseFloorTest` in `tests/core/epoch/state_floor_test.cpp`. The expected failure had imitated the old record by a current
one with zeros; these tests write the record of 0.1.0. `tests/core/epoch/awaited_state_test.cpp` has orders of version 1.
`OrderRemnantTest` and `FirstReleaseRemnantTest` have corrupt records in pages of version 1.

**Resolved.** The failed search is a limit with a safe answer: the node reports `missing_orders`, holds no key, and recovers when the lost order is submitted. `DestroyedOrderAmongNewerIdsIsReportedAsLostUntilItIsSubmitted` asserts that, and replaces the expected failure.
