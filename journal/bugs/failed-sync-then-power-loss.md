# A failed sync made later commits non-durable

**Found by** an independent test of disk faults. Two twins came from reading the code.

**How it showed.** The pump's `fdatasync()` failed, the daemon was killed, and it restarted on a healthy disk. A power loss
then took all 20 readings and 5 messages that it had confirmed since.

**Cause.** After a failed sync, Linux marks the pages clean and keeps them in its cache. The start-up `fsync()` therefore
wrote nothing. SQLite recovered the frames from the cache and appended after them, and after the power loss its recovery
stopped at the hole.

**Fix.**
- A start writes the last 64 MiB of the log again, and the whole flash image, and syncs them. If that fails, the node runs,
  and each later write repeats it first.
- A failed commit is wiped from the log at once. Otherwise a plain kill turned a refused command into a stored one.
- SQLite does not sync a checkpoint that a reader has cut short, and the next one continues after it. If that one's sync failed,
  the first one's pages were never written again. A failed checkpoint, and a start, now reset that progress.
- The first commit after a failure always writes a page. An empty one used to clear `storage_error` on a disk that still failed.

`node.json` and `service.db` need nothing: each save writes all of their changed contents again.

**Rejected.** A checkpoint at start needs free space and no reader. Dropping the cached pages is only advice to the kernel.

**Cost.** A start writes 512 KiB and the log. The code reads two documented fields of SQLite's `-shm` file and resets one.

**A second fix.** If the daemon died inside a failing sync and the disk still failed at the next start, a controller stated a position that was only in the cache. The pump then showed
the message as acknowledged, and a power loss took it. A controller now acknowledges nothing new until one sync of this boot has succeeded. Sending no status at all failed: the pump takes it as the proof that it is the controller's own. The same test shows that a pump does not have this
fault: it sends a receipt only after a commit. The test is `test_unsynced_message.py`.

**Tests.** The first five of `test_disk_faults.py`, on a preloaded library that drops the pages of a failed sync.
