# Outcomes without a report published no event

**Found by** a second independent test of the connectors. HTTP showed a close as `applied` while the last event said
open, and 82 of 87 cancelled opens had no event.

**Cause.** The bridge published only rows of the inbox, and the pump decides some outcomes itself.

**Fix.** The daemon records such an outcome in `valve_changes` with the inbox's last cursor. The bridge publishes it
before the next message, so the one cursor covers both.

**Rejected, and limits.** Polling by `updated_at_ms` depends on the wall clock, and needs a second saved position.

**Cost.** A row for each such outcome. Those after the last message repeat at each connection.

**Test.** `tests/blackbox/station/test_station_bridge_faults.py`.
