# A power loss took the database of a pump that had started from a copy

**Found by** an independent test of the core. A pump started from `cp -a` of its directory and acknowledged readings. After a power
loss within the kernel's writeback delay, `station.db` was empty.

**Cause.** SQLite syncs a database in WAL mode only at a checkpoint, and the daemon synced only the log.

**Fix.** `fieldmeshd` syncs every file in its data directory before it opens the stores. That also covers `node.json`, `sites.json` and
a controller's files. The first version omitted subdirectories, and so a controller's `inbox/`, as an independent test showed. A failure is logged and does not stop the node, which must still close valves.

**Cost.** One sync for each file at each start.

**Test.** `tests/blackbox/daemon/test_copied_directory.py`.
