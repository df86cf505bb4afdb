# A restart made a waiting pump serve a withheld image

**Found by** an independent test of [the fix for images that overtake a revocation](image-overtakes-revocation.md).

**Showed as** a revoked node getting an image from a pump that had been off during the revocation, had been given the image while it waited for witnesses, and had restarted.

**Cause.** Every ordinary start assumed that the stored parts predate any missing revocation. That one had arrived during the wait was known only in RAM.

**Fix.** The daemon creates `station.withheld` when a newer image's manifest arrives during the wait, before it answers `firmware_stage`, and removes it when the wait ends. A start that finds it serves nothing unconfirmed.

**Cost.** One synced file in that case. The file follows the manifest and is retried after an I/O error, so a pump that dies before any write of it has succeeded still forgets. Simulated pumps have no such file.

**Test.** `tests/blackbox/firmware/test_withheld_update.py`.
