# `inbox --after` skipped messages of a controller that had lost its disk

**Found by** a search for twins of [the same bug on a pump](cursors-after-a-restore.md).

**Cause.** A new or restored disk reuses cursors, and a bare cursor does not name its disk.

**Fix.** A controller keeps cursor ranges too. It starts one when it detects a restore or a lost flash image, and on a new disk when
its pump names readings of an earlier disk or continues a stream of commands. An upgrade starts one too: a test of the fix
found that it cannot be told from the restore of an earlier release's backup.

**Rejected.** An offset for every new disk would change the cursors that scripts for 0.2.0 expect.

**Second fix.** A test of the fix found that a controller which had never sent a reading was missed if its pump had restarted. No further field was needed: in the
first session of a new disk, the pump's position names a stream of the earlier one. A rollback of the whole file system now starts a range too, once the pump has asked
for a branch. So does a disk whose first session is with a borrower, which cannot know of an earlier one; a further test had found that case.

**Open.** If the pump has lost its disk too, no fix exists: every node is in the state of a new installation, whose cursors must start at 1. After a rollback that
took no reading, the controller sees a restart and a skip in the pump's stream, as after a cancelled command. A field in the handshake could
tell them apart, and was not built, because a controller in service sends a reading every 30 s. Only `boot` on the local socket names the disk of a cursor.

**Test.** `test_inbox_cursor_of_a_controller_survives_its_lost_disk` in `tests/blackbox/station/test_station_cursors.py`, and the expected
failure `test_inbox_cursor_of_a_controller_survives_the_loss_of_both_disks`.

**Resolved.** [Every start begins a range](../cursor-range-at-every-start.md), so nothing has to be detected. The loss of both disks is the case `pump emptied too` of the test above.
