# A restore dropped programs and files, and ran under a station

- **Found by:** an independent test.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An empty or damaged `programs.db` replaced the backup's | "Readable" meant that SQLite could copy it | The tables and each definition are checked. A damaged definition is repaired, so that later pauses stay. The output names the programs. |
| A damaged page of the runs undid later pauses (from reading) | The whole file gave way to the backup's | The programs are copied without their runs |
| A failed write fell back to the backup's programs (from reading) | One handler covered the read and the copy | A failed copy fails the restore |
| A flipped `user_version` in `programs.db` prevented every backup | Only corruption was caught | The same check, before the copy |
| Subdirectories stayed behind, as did `station.db.notes` | Only regular files were copied, and names were matched by prefix | A recursive copy, and exact names |
| A restore ran under a station | The lock was on `http.token`, which the daemon replaces | Byte locks on the directory and on its name in the parent, which also cover a deleted directory |
| A backup of 0.1.0 failed on a read-only medium | SQLite created files beside it | Every reader opens it as immutable |
| A failed first sync left `.restoring` (the sweep), and a warning broke `--json` | The sync preceded the cleanup's scope; the log went to the standard output | No sync there; the standard error |
| A dangling link left `.restoring`, and a source of that name was deleted (from reading) | | The link is followed, and such a source refused |

- **Cost:** subdirectories need space twice.
- **Test:** `test_restore_contents.py`, `test_station_write_faults.py`.
