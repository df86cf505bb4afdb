# Retention deleted unpublished readings

**Found by** an independent test of the connectors. One start with `--retain-days` and without the broker options
deleted 15 of 46 readings that were never published.

**Cause.** Retention looked at the options, and not at service.db.

**Fix.** Both ways to prune keep unpublished readings if service.db exists.

**Cost.** After giving up a bridge, the operator deletes service.db.

**Test.** `tests/blackbox/station/test_station_cursors.py`.
