# `export --after` gave an SQL error on a pruned backup of 0.2.0

**Found by** an independent test of the connectors.

**Cause.** The check for pruned readings read `pruned_sources`, which older databases lack.

**Fix.** A temporary view supplies the row that the migration would insert.

**Test.** `tests/blackbox/released/test_released_backlog.py`: `test_export_checks_a_cursor_against_a_pruned_released_backup`.
