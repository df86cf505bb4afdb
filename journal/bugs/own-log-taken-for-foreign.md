# A pump discarded its own write-ahead log, with acknowledged readings

**Found by** an independent test of the operator's tools. It was a regression of the fix for [a foreign log](backup-beside-foreign-log.md).

**How it showed.** `station.db` was replaced or deleted after a clean stop. From then on, each start after a kill renamed the log.

**Cause.** A clean stop keeps an emptied log. SQLite enters WAL mode when it finds that file, so `PRAGMA journal_mode = WAL` changed nothing, and the
header stayed that of a backup for good. The daemon took that header as proof that the log was foreign.

**Fix.** The daemon leaves WAL mode and enters it again, which sets the header. Directories of earlier versions may already be in that state, so a log is
renamed only if its own contents prove it foreign: its header page is in WAL mode, or it has none and another page count. Any other log is kept. If the file has changed since
that log, the pair must pass SQLite's integrity check, or the daemon refuses to start.

A test of the fix failed the deletion of the log, which SQLite ignores. The new generation then reached only the log, and the next start refused it. That start now fails instead
(`test_disk_fault_at_the_first_start_of_a_restore_loses_nothing`).
A reader could also prevent the change of mode, and the next start then counted as another restore. A file with a generation no longer counts as a backup.

**Limit.** An earlier version's log can be foreign, and yet give a consistent database with a backup of the same page count. It then looks like an own log in a copied directory, and is kept.

**Cost.** The integrity check reads the whole database, once. A directory in that state counts as restored at its first start, which closes its valves.

**Tests.** `test_database_replaced_beside_an_emptied_log_keeps_its_own`, `test_own_log_of_a_file_with_a_backups_header_is_kept` and
`test_backup_beside_the_log_of_another_backup_is_refused`.
