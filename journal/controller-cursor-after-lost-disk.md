# `inbox --after` skipped messages of a controller that had lost its disk

**Found by** a search for twins of [the same bug on a pump](cursors-after-a-restore.md).

**Cause.** A new or restored disk reuses cursors, and a bare cursor does not name its disk.

**Fix.** A controller keeps cursor ranges too. It starts one when it detects a restore or a lost flash image, and on a new disk when
its pump names readings of an earlier disk or continues a stream of commands. An upgrade starts one too: a test of the fix
found that it cannot be told from the restore of an earlier release's backup.

**Rejected.** An offset for every new disk would change the cursors that scripts for 0.2.0 expect.

**Open.** Without `boot`, no cursor can be checked if nothing remembers the earlier disk: the pump has lost its own too, or the
whole file system was rolled back to an image. A test of the fix found a third case: the controller has never sent a reading, and the pump has
restarted. The pump knows that, but would need a further field to say it.

**Test.** `test_inbox_cursor_of_a_controller_survives_its_lost_disk` in `tests/blackbox/test_station_cursors.py`, and the expected
failure `test_inbox_cursor_of_a_controller_survives_the_loss_of_both_disks`.
