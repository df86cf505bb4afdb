# The bridge stayed down on a full disk

**Found by** an independent test of the connectors. After a restart of the daemon on a full disk, no reading was
published and MQTT closes were discarded. A review for twins of the failed fsync in station.db also covered service.db.

**Cause.** A failed write of service.db ended the session. SQLite also skips a write that equals the cached row, which
after a failed sync need not be on the disk.

**Fix.** The position lives in memory, and a failed save is retried each second. Each save recreates the table, so it
writes every page. The existence of the file, which needs no space, records that there is a bridge. A damaged file is
emptied.

**Cost.** service.db has version 2. While saves fail, pruning stops at the last saved position.

**Test.** `tests/blackbox/station/test_station_bridge_faults.py`, with a locked and a damaged file. No test injects a failed
fsync into this file.
