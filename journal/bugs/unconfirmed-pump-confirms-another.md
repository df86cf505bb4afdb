# An unconfirmed pump confirmed another

**Found by** a review of the [fix for empty pumps](empty-pump-serves-thief.md), and then reproduced with whole nodes on a test mesh.

**Symptom.** Two pumps started from disks that predated a revocation. One blocked the thief, because its `sites.json` listed it, but took the
other pump for a node that lacked the order too, and served the thief. A restored pump likewise took a thief and another restored pump for its two witnesses.

**Cause.** A status and a summary showed a state, but not that its sender doubted that state.

**Fix.** The status and the acknowledgement of a summary have a flag for a pump that waits, blocks listed ids or has heard none of its listed controllers, and for any node that misses an order.
Such a node is no witness. The waiting pump asks it again, so that it counts once it is confirmed. `submit` still counts it, because it does hold the order.

Never counting a pump needed no flag, but would block a listed relay for good where only a pump is behind it.

**Limit.** A node whose disk is empty or rolled back, and that has no evidence of it, sets no flag. A controller's handshake has none either.

**Cost.** Two flags in the radio protocol, and one empty summary every 30 s to each unconfirmed pump while ids are blocked.

**Tests.** `UnconfirmedPumpTest` and `RestoredPumpIsNoWitnessOfAnother` in `tests/core/epoch/quarantine_test.cpp`.
