# Backups of the package's layout had no site list

**Found by** a tester.

**Symptom.** `export -d BACKUP LIVE --site 40` omitted the site's earlier device, and `export -d BACKUP --site NAME` was refused.

**Cause.** Only single-directory commands knew `/etc/fieldmesh/sites.json`, and scheduled backups ignored `serve --sites`.

**Fix.** `find_site_list_path()` is the one rule for a data directory's list. A scheduled backup copies the list that the station uses, and `backup` takes `--sites`.

**Cost.** An unreadable list gives a backup without one, and a warning.

**Tests.** `test_backup_site_list.py`.
