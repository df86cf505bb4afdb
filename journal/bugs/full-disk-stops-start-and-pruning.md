# A full disk stopped a restart and pruning

**Found by** independent tests of disk faults and of the connectors.

**How it showed.** On a full ext4 disk the daemon could not restart, nor migrate after an upgrade, and `prune` failed. After a stalled reader had
ended, the pump still said that the disk was full. A start recorded no boot, so clients read the inbox again.

**Cause.** SQLite truncates its `-shm` file at the first open and its log at the last close, and a full disk does not give those blocks back.
The log could not restart, because its checkpoint needed to extend the database. Only a commit shortened a long log, and the reserve refused the commit.

**Fix.**
- A hook of SQLite's `ftruncate` empties both files by overwriting them. The log keeps 2 MiB.
- A transaction allocates the database's blocks before it commits, so a checkpoint never needs space.
- A commit that finds the disk full empties the log and tries again. So does the check of the reserve.
- A migration that cannot commit stays in an open transaction, and commits with the first write that succeeds.
- `node.json` has an allocated spare, and a failed save is retried each second.

**Rejected.** A ballast file to delete: below ext4's reserved blocks an ordinary user cannot allocate what it has freed, and the program that filled
the disk may be faster.

**Cost.** 3 MiB for a pump, and 48 KiB for each node. `station.db-wal` is no longer empty after a stop.

**Left.** Another SQLite program that opens the database while the daemon is stopped truncates `-shm`, and a start then needs 32 KiB. While a migration
waits, `fieldmesh-station` refuses the older schema; the socket works.

**Tests.** `test_disk_faults.py` and `test_upgrade_on_a_full_disk`.
