# A merged export took an outdated site list

**Found by** an independent test.

**How it showed.** After `cp -r` of two backups, `export --site` lacked the readings of a replacement device.

**Cause.** The list was chosen by its modification time.

**Fix.** The highest `revision` counts. An unreadable list is an error, because it may be the newest.

**Cost.** A merge parses each list.

**Test.** `test_merge_takes_the_site_list_with_the_highest_revision`.
