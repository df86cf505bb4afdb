# A second restore of `station.db` refused to start

**Found by** an independent test of the storage fixes.

**How it showed.** A backup's `station.db` was copied in place, and the daemon started while another program had it open. After a later crash, the
same restore ended with "belongs to another copy". If the reader had been in a transaction, the crashed log was applied to the backup instead.

**Cause.** SQLite changes the journal mode in the header only under an exclusive lock, which any reader prevents. The daemon ran with a backup's header and counted
generations from 0, so its log had nothing that proved it foreign to the next backup.

**Fix.** If the log is empty, the daemon writes WAL mode and a random generation into the header itself, in one sector, syncs it and opens the file again. If that
fails, it puts the old bytes back and does not start: a header that only the page cache has would make its own log look foreign after a power loss.

**Rejected.** Renaming a log whose generation is too high for a backup. That misses the first generation, and one wrong verdict loses readings.

**Limit.** A directory that an earlier version has left with a backup's header and a log with data is converted only by a start without a reader, or after a clean stop.
Beside a foreign log with data, a reader that keeps the file open still makes the start fail with "database is locked", and nothing is lost. It holds the old log's index, so it must end first.

**Cost.** None.

**Tests.** `test_restore_after_a_crash_follows_one_beside_a_reader` and `test_disk_fault_at_the_first_start_of_a_restore_loses_nothing`.
The expected failure is `test_restore_after_a_crash_starts_beside_an_idle_reader`; there was no time to try a fix.

**Resolved.** [`restore`](../restore-command.md) creates new files, which no reader holds (`test_pump_starts_while_a_reader_holds_the_crashed_database`). The refusal of a file that was overwritten by hand stays: without it, a writable connection to the old log could later checkpoint that log into the new file.
