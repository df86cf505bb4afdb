# Past 250 ids of duty keys, the root's order did not bring the key back

**Found by** an independent test.

**Symptom.** After the take-over the node still refused the duty order, which the mesh's state includes.

**Cause.** The check of room counted every id of the order, also those that the root had revoked.

**Fix.** It counts only the ids that the node would have to add.

**Cost.** None.

**Tests.** `OrderPastTheHeldIdsFitsOnceTheRootHasRevokedItsIds`.
