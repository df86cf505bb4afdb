# A controller's restart forgot which messages had been read

**Found by** an independent test of the core.

**Symptom.** After a restart, acknowledgements stopped at 23 unread messages in place of 119, and an open waited behind
them until a client read again.

**Cause.** The released cursor was only in RAM.

**Fix.** The daemon keeps it in `inbox/read_cursor` and releases up to it at its start, as the simulated host already did
with its own cursor. The file is not synced: if a power loss takes it, messages only wait for the next read.

**Test.** `test_restart_keeps_the_capacity_for_unread_messages` in `tests/blackbox/daemon/test_inbox_resume.py`.
