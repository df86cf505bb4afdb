# A backup's two stores beside the pump's own `node.json` served a thief

**Found by** an independent test of the operator's tools. After `station.db` and `flash.bin` were put back, the epoch fell to 0 without a quarantine, and a
revoked controller's reading was stored.

**Cause.** The anchor was intact, and each store was compared only with the other.

**Fix.** `node.json` has the highest epoch. A flash below it is outdated, and the pump waits as after any restore. A confirmation takes the present epoch.

**Test.** `test_older_stores_beside_the_own_manifest_are_a_restore`.
