# Restoring only `station.db` lost an accepted close

**Found by** an independent test of the core. The valve stayed open, or was shown as closed while it was open.

**Cause.** The daemon recognised the replaced database, but used that only for cursors.

**Fix.** It doubts and closes valves as after the restore of the whole directory. The revocations are not in the database, so it
needs no quarantine. Opening the database removes the evidence, so a marker file keeps it until all that is committed.

**Second attempt.** A further test restored a plain copy, whose header does not show a backup. A file beside the database now
has the position of the last command.

**Test.** `tests/blackbox/station/test_station_cursors.py`: `test_restored_database_closes_a_valve_whose_close_it_lacks`.

**Third attempt.** A review found three plain copies that the position missed: one that lacked only a cancel or a failure, the database from before an earlier restore, which
had more commands than its successor, and any copy after a power loss had taken the unsynced file. The file now also has the newest command's stream and the number of failed
commands, and is synced before the reply. That costs one more sync for each commit with a new or failed command (`tests/blackbox/daemon/test_replaced_database.py`).
