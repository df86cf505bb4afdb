# Backups and order files could not be written to NTFS

**Found by** an independent test of the operator's tools.

**Cause.** A file that must not overwrite another was renamed with `RENAME_NOREPLACE`, which ntfs-3g refuses.

**Fix.** Where the flag is invalid, a hard link gives the same guarantee. Links alone would fail on FAT.

**Test.** `test_backup_is_written_on_a_file_system_without_exclusive_renames` in
`tests/blackbox/authority/test_authority_repetition.py`.
