# Cursors changed, fell or skipped after a restore

**Found by** independent tests of the connectors and of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A controller that refilled late renumbered every reading since the daemon's start, and `before` skipped 30 of 40 | Each boot took any refill for a new loss | It is not one if that controller has not caught up since the last restore, and one that has is sending without a refill. `before` refuses a renumbered cursor. |
| A second restore of one backup lowered the cursors | The offset was random | It is the time in units of 10 µs, and random only with an unusable clock |
| `fieldmesh inbox --after` skipped 20 of 30 new readings | It used the inbox's own cursors | It uses those of the exports |

**Regressions.** A further test passed such a cursor of `fieldmesh inbox` to the socket's `prune`, which took it as past the end
and deleted every message. `prune` now translates it, or refuses. `inbox --follow` also kept the ranges of its start.

**Rejected.** A new range at every start needs no detection, but a cursor from a start after the backup could no longer be resumed.
A cursor from another restore stays refused: that restore may have been of an older backup, so resuming could skip readings.

**Limits.** A second rollback that the daemon cannot see at its start goes unnoticed if only controllers that had not caught up
sent anything in the lost interval.

**Cost.** Cursors have 15 digits after a restore. A late refill costs up to three indexed queries for each controller in a commit.

**Test.** `tests/blackbox/station/test_station_cursors.py` and `tests/pump_store/reading_cursor_test.cpp`.
