# `export --irrigation` and `coverage` refused backups of 0.1.0 to 0.3.0

- **Found by:** an independent test.
- **Cause:** only the export of readings had stand-ins for an older schema.
- **Fix:** both run the daemon's own migration on a temporary copy of every table but the inbox, which they read in place. Views were rejected, because the ranges of coverage
  are computed by that migration, and a second implementation could differ. A whole copy would need the space of the backup.
- **Cost:** temporary space for the commands of such a backup.
- **Test:** `test_released_exports.py` compares the answers with those after a real migration.
