# A stalled export kept the daemon from starting with a new database

**Found by** an independent test of the connectors. With station.db and its log moved aside during an export, the daemon
exited with "disk I/O error".

**Cause.** The export kept the old `-shm` file in use, so SQLite took it for the new database's index.

**Fix.** The daemon deletes the `-shm` file before it first puts a database in WAL mode.

**Cost.** None.

**Test.** `tests/blackbox/station/test_station_cursors.py`.
