# The MQTT backlog was 0 after a lost database

**Found by** an independent test of the connectors. 20 readings were unpublished, and `published_cursor` was 50.

**Cause.** The status used the old database's cursor until the bridge reconnected.

**Fix.** Each status request translates the cursor to the present boot.

**Cost.** One more request to the daemon.

**Test.** `tests/blackbox/station/test_station_bridge_faults.py`.
