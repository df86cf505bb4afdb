# The authority signed a move that no node could store

**Found by** an independent test.

**Symptom.** With 57,344 revoked ids, or 4,480 in 280 orders, each node that got a move of 8,000 controllers gave up its key. The authority then refused to revoke.

**Cause.** Only a revocation was compared with the log's size. A node treated any verified order that did not fit as a state that it had to reach.

**Fix.** The authority [applies each order with the node's code](../node-model.md), and compacts, ends moves for a revocation, or refuses. The next order repairs a farm that has signed such a move. A node keeps its key if an order that does not fit revokes nobody. After a failed write it still gives the key up, until the retry succeeds.

**Cost.** A command can print several orders. `authority.json` has version 6.

**Tests.** `FullLogHeavyTest`, `OrderPlannerTest`, `TableThatExceedsTheLogLeavesTheKey` and `RandomCommandHeavyTest`.
