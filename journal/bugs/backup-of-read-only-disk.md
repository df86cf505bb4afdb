# `backup` failed on a read-only disk after a crash

**Found by** an independent test of the operator's tools. It exited with "cannot map station.db-shm". It worked in 0.2.0.

**Cause.** The check for a truncated file asks the shared index which pages are in the log. On a read-only file system, SQLite builds that index on its heap.

**Fix.** Without a shared index, the check counts the log's committed frames itself.

**Cost.** None.

**Test.** `tests/blackbox/daemon/test_damaged_database.py`: `test_backup_of_a_read_only_disk_after_a_crash`, which also checks that a truncated file is still refused.
