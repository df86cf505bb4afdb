# A node with a corrupt order and a long backlog never regained its key

**Found by** the [random campaign](../campaign-at-the-limits.md), seed 31006235. A pump and two controllers had a corrupt order of 8,000 ids, and lacked 40,000 newer ones. They fetched every order within 20 s, and had no key 7 minutes later.

**Cause.** The id sums prove that the lost ids are back if the newest 8,192 ids account for each difference. Orders are served newest first, so the lost one came after too many others. Every bucket stayed ambiguous, so no neighbour could be a witness either.

**Fix.** The node also tries whole orders. It sums the 32 newest in one ambiguous bucket, and finds the subset that equals the difference. It adds those orders' ids to every ambiguous sum, and compares again. Only stored ids are added, which cannot cancel a lost one.

**Cost.** One more scan of the ids for each order, while a state of over 8,192 ids has an ambiguous bucket.

**Test.** `CorruptOrderHeavyTest.NodeThatAlsoLacksManyNewerIdsRegainsItsKey`. Its scenario left 4 to 6 of 10 nodes without a key on each of four seeds.

**Open.** Over 8,192 newer ids in more than 32 orders, or in orders that repeat older ids, should still have that effect. Seeds 31004445 and 31010415 have a controller that never delivers after a corrupt or empty disk with a history; they were not traced.
