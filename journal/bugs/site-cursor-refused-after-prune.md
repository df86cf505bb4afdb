# A query by site got `cursor_pruned` although none of its readings was pruned

**Found by** reading the [cursor checks](export-after-restore-skips-readings.md), and confirmed on the programs.

**Cause.** The check compared the cursor with the last pruned message of any source, so the client of a quiet site was told
of a loss.

**Fix.** Pruning records each source's last pruned reading. What earlier versions pruned counts for every source.

**Limit.** The check is by device, so a pruned reading from a device's time at another site also counts.

**Test.** `test_cursor_of_a_site_is_refused_only_if_its_own_readings_are_pruned` in `tests/blackbox/station/test_station_cursors.py`.
