# An export of a backup had no site names

**Found by** independent tests of the connectors and of the operator's tools. `export -d BACKUP --site NAME` exited with 2. It worked in 0.2.0.

**Cause.** A backup keeps its site list as `sites.backup.json`, so that a restored pump does not use an outdated one, and `export` looked
only for `sites.json`.

**Fix.** `export` uses the backup's list as long as no pump has started on that directory. After a start, the list may lack a
replacement, and `--site` would omit that device's readings.

**Test.** `tests/blackbox/daemon/test_restore.py`: `test_export_uses_the_site_list_of_a_backup_until_a_pump_starts_on_it`.
