# A successor counted readings that had reached the next pump

**Found by** an independent test of the core. A successor died during its refill and was lent. The controller finished the refill there, and was revoked.
The successor then counted about 500 readings as lost, although all were on unrevoked pumps.

**Cause.** It counted everything that the audit had promised, but a revoked pump's readings follow the controller.

**Fix.** The pump stops expecting such readings when the controller may have moved. If that is revoked or loses its disk before the next audit, the gap has no count.

**Cost.** A revocation during a successor's refill never has a count, because the order for an earlier move may arrive later.

**Test.** `SuccessorCountsNoReadingThatMayHaveFollowedTheController`.
