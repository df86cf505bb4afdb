# `inbox --after` skips messages of a controller that has lost its disk

**Found by** a search for twins of [the same bug on a pump](cursors-after-a-restore.md).

**Cause.** The new disk counts from 1 again, and a bare cursor does not name its disk.

**Open.** An empty controller cannot tell that it has had a disk before. An offset for every new disk would change the cursors
that scripts for 0.2.0 expect. A client of the local socket passes `boot`, and skips nothing.

**Test.** `tests/blackbox/test_known_issues_station.py`: `test_inbox_cursor_of_a_controller_survives_its_lost_disk`.
