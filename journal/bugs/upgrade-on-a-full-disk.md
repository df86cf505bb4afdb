# `prune` could not free a disk that was full at an upgrade

**Found by** an independent test of the operator's tools, in 6 of 6 runs.

**Cause.** The migration of `station.db` needs new pages. `fieldmesh-station prune` refused the earlier schema, and the daemon ran the deferred
migration before the deletion, in the same transaction.

**Fix.** `prune` reads the earlier schema. The daemon commits each deletion without the migration, and then tries that, which reuses the freed pages. Opens work from then on.

**What no program can do.** A durable deletion needs room for its pages in the log. If another program has taken even the space that the earlier version's log had, other files must be deleted.
An independent test of the fix met that in 18 of 19 runs with small databases, whose log was full and held pages for which the file had no room.

**Test.** `test_prune_completes_an_upgrade_on_a_full_disk`, and its expected failure without a log.

**Resolved.** The daemon keeps 16 MiB allocated in `station.reserve`, and a migration frees them first (`test_migration_on_a_full_disk_uses_the_reserve`). Version 0.3.0 already kept 2 MiB for the log, with which `prune` works. A disk of 0.1.0 or 0.2.0 that has no room for a log has nothing that a program could free: each write is refused as `storage_failure`, and nothing is lost (`test_upgrade_without_any_space_refuses_writes_and_loses_nothing`).
