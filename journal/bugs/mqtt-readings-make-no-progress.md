# The bridge made no progress under commands or over short connections

**Found by** an independent test of the connectors. 20 commands a second at a 100 ms round trip stopped all readings.
With a reset every 20 s, each connection began at cursor 1. A full pump needed a round trip under 180 ms.

**Cause.** A batch was sent only when nothing was unacknowledged, and responses counted. The 90 s belonged to one
connection. Mosquitto's default allows 20 unacknowledged publications.

**Fix.** Readings use a sliding window and alternate with responses, and commands get 50 ms of the thread at a time.
Progress carries over to the next connection (mqtt-loses-readings-in-broker-crash.md). The shipped configuration allows
250 publications.

**Incomplete.** See aborted-mqtt-handshake-rewinds.md and valve-events-block-mqtt-readings.md.

**Cost.** An installed broker needs `max_inflight_messages 250` for the full rate on a slow link.

**Test.** `tests/blackbox/station/test_station_bridge_faults.py`.
