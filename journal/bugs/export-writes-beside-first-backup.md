# A backup of version 0.1.0 could not be exported from read-only media

**Found by** an independent test of the connectors. On writable media, the backup gained `-wal` and `-shm` files.

**Cause.** That backup is in WAL mode, so even a read-only connection creates those files.

**Fix.** A database with neither a log nor a `flash.bin` beside it has no daemon, and is opened as immutable.

**Test.** `test_export_reads_a_directory_that_was_never_migrated`.
