# A rotation hid that a pump's flash was older than its database

**Found by** a search for other floors like [that of 0.1.0](first-release-forgets-corrupt-order.md), and shown on real processes.

**Symptom.** A pump's `flash.bin` was overwritten by a copy from before a revocation. The thief relayed a later rotation, and the pump
acknowledged its reading.

**Cause.** The database's floor has only an epoch and a digest, so any higher epoch reaches it. A missing `flash.bin` counted as a restore
for that reason, but an older one did not.

**Fix.** A pump whose database has a higher epoch than both its orders and its key records a restore before it starts, and waits for its
controllers as after any other.

**Cost.** So does a pump whose newest order and key are both corrupt.

**Test.** `test_rotations_do_not_hide_that_only_the_flash_was_rolled_back` in `tests/blackbox/daemon/test_outdated_pump.py`.
