# A replaced pump's successor reused its cursors

**Found by** an independent test of the connectors. A consumer that resumed with the old pump's cursor skipped 24 of 120 new readings.

**Cause.** Only a refill started a [new range](cursors-after-a-restore.md), and a successor gets a backfill.

**Fix.** A pump whose inbox is empty starts a range when an order gives it a revoked device's entry.

**Rejected.** Renumbering a pump that already has readings would make its own consumers repeat them. Its cursors and another pump's are unrelated.

**Test.** `test_successor_does_not_reuse_the_cursors_of_the_pump_that_it_replaces` in `tests/blackbox/station/test_station_moves.py`.

**Since then** [every start begins a range](../cursor-range-at-every-start.md), which covers a successor that starts after the old pump's last start. One that was already running refuses the old pump's cursor as `cursor_ahead`.
