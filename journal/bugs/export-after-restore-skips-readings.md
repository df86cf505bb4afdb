# An incremental export skipped readings after a restore

**Found by** an independent test of the connectors. `export --after` and `readings?after=` succeeded without 20 of 21
new readings. A cursor that pruning had overtaken was accepted as silently.

**Cause.** A restored database gives the same cursors to other readings.

**Fix.** The station's cursors are the inbox's plus an offset, which rises by a random amount when the daemon finds a
restored or new database, or when a controller reveals a loss. An old cursor then falls between two ranges and resumes
at the last shared reading. Pruned, future and foreign cursors are refused.

**Rejected, and limits.** Refusing every bare cursor above the restore point breaks paging for good. A jump in the inbox
itself breaks the counts that rely on consecutive cursors. An empty directory that no controller refills cannot be told
from a new pump.

**Cost.** After a restore the station's cursors differ from the local socket's and have 11 or more digits. See also
[the later fixes](cursors-after-a-restore.md).

**Test.** `tests/blackbox/station/test_station_cursors.py` and `tests/pump_store/reading_cursor_test.cpp`.
