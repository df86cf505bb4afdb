# Alarms vanished while the daemon was down

**Found by** an independent test of the connectors. `pump_revoked` and `outbox_filling` ended when the daemon stopped.

**Cause.** An alarm without data counted as inactive.

**Fix.** It stays as it was last seen if that was active, and is otherwise reported as unknown.

**Cost.** Its metric is absent meanwhile.

**Test.** `tests/blackbox/station/test_station_monitoring.py`.
