# Scheduled backups deleted the only copy of readings and commands

- **Found by:** an independent test.
- **How it showed:** after a disk loss, the last backup was deleted if another had a later name, if it had a damaged page, or if the refill ended at the same cursor.
- **Cause:** only the backup with the highest name was examined, once, and only its last message.
- **Fix:** each deletion needs a proof; see the [design](../backup-containment.md).
- **Cost:** after a loss, each of the next rotations reads the `-before-loss` backup once more. An unreadable backup stays until an operator deletes it.
- **Test:** `test_backup_rotation.py`.
