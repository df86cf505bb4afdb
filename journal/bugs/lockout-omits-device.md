# "Yes" while a controller still obeyed a revoked pump

- **Found by:** an independent test, twice.
- **How it showed:** a pump with an outdated site list, or with an empty disk after 16 other devices had gone missing, said "Yes". Another pump said "Not yet" and named a controller.
- **Cause:** an id that was only named as missing counted only if the site list had it. A full list of 16 missing ids counted as complete, and was not recomputed when they were revoked.
- **Fix:** every stored id counts, and an answer is final only while all pumps in contact have the same hash of their known devices ([design](../lockout-proof.md)).
- **Cost:** 4 bytes in each summary, and a challenge if the hashes differ.
- **Test:** `EmptyPumpNamesEveryDeviceThatAnotherKnows`, `InventedDevicesCountOnlyUntilTheirPumpIsReplaced`, `RandomLockoutHeavyTest`.
