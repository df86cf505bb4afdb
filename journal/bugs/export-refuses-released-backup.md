# `export` refused the backups of both releases

**Found by** an independent test of the operator's tools.

**How it showed.** `fieldmesh-station export -d BACKUP` failed with "has schema version 1, expected 3". Only starting a pump on the backup would have migrated it.

**Cause.** Every reader demanded the current schema.

**Fix.** `export` supplies the missing table and column as temporary objects, and leaves the file unchanged.

**Test.** `test_export_reads_a_directory_that_was_never_migrated`.
