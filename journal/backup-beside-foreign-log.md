# A backup's `station.db` was mixed with the crashed database's log

**Found by** an independent test of the operator's tools.

**How it showed.** After a crash, the operator copied a backup's `station.db` over the directory. The pump acknowledged readings into a malformed
database, or refused the intact backup as truncated.

**Cause.** SQLite applies any `-wal` file that it finds.

**Fix.** A backup's header is not in WAL mode, so a log beside it is foreign. The daemon renames that log, and `fieldmesh-station` refuses to read until then.
A plain copy of `station.db` is in WAL mode, and nothing in SQLite's format ties a log to its file, so it must be put back together with its own log.

**Test.** `test_backup_beside_the_log_of_a_crashed_pump_loses_nothing`.
