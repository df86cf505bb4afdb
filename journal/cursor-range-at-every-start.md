# Every start begins a range of cursors

**Problem.** A restored or empty disk reuses inbox cursors, so a client's `after` skipped messages. Version 0.3.0 began a new range when it
detected such a disk: from the directory's anchor, the database's header, a refill, a controller's copy id, or a succession. Each detector missed a case, and the
refill renumbered readings that clients had already seen. Three expected failures remained, for which no detector could exist.

| Option | Result |
| --- | --- |
| More detectors | Rejected. A new farm and one that has lost all its disks have the same files. |
| A random id in each cursor | Rejected. Clients compare cursors as integers, and spreadsheets keep 15 digits. |
| A range from the first message of each start | Tried on paper. It writes nothing at a start, but until that message a cursor of the lost disk is past the end, and the client is told to start again. |
| A range at each start, at the clock's value | Chosen. A range without a message is replaced by the next, so a crash loop adds no row. |

The clock orders the ranges of all histories of one node, so a cursor between two ranges continues at the later one. The limit on how far a lost disk could have
continued a range, and the error `cursor_unknown` for `after`, are gone. With a wrong clock, or a copy that is put back after it was abandoned, only the boot
id can tell. The local socket had it; HTTP and `fieldmesh inbox` now use the same function on the boots in `node.json`.

**Changed on the way.** Without a usable clock the offset took a random step of up to 10^12, which is 115 days of the clock. That was harmless after a rare restore. At
each start it would have left the clock behind for good, so the step is now at most 3 hours. One reply of the socket holds about 3,000 ranges, so `cursor_ranges` has pages.

**Cost.** One commit at each start of a pump, and one small file on a controller. Printed cursors have 15 digits from the first reading on. `prune` with a cursor of the
socket now always needs its boot, or a read on that connection.

The metric `received_messages_total` was the last cursor, which a restore lowers. It now counts from the last loss of the disk. Counting from the daemon's start was tried first. It needs no detection, but it broke the
clients that expect the total to survive a restart. After a rollback to an image, a scrape between the confirmation of the pump and the first refill still sees a lower total.

**Tests.** `tests/blackbox/station/test_station_cursors.py` and `ReadingCursorTest`.
