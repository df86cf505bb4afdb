# MQTT lost readings in a broker crash

**Found by** an independent test of the connectors. A persistent subscriber never got 50 of 50 readings if the broker
crashed just after a clean restart of the station, or while the station was paused.

**Cause.** A clean stop saved the acknowledged cursor, although Mosquitto acknowledges before it writes. Otherwise the
cursor advanced after 90 s of any time, including time in which the broker was dead.

**Fix.** `PublishProgress` keeps both cursors. The durable one advances only by time in which the broker answers probes.
The bridge resumes at the acknowledged one only if the broker retains the will of its previous connection, which carries
that connection's id.

**Rejected, and limits.** Always resuming at the durable cursor repeats readings at each restart and never drains a
backlog over short connections. A retained topic for the cursor needs a new access list at every broker. A broker that
stores wills but not messages would defeat the evidence.

**Cost.** Two probes a second on an idle connection, and one more round trip to connect. Pruning keeps the last 90 s
after a clean stop too.

**Test.** `tests/blackbox/station/test_station_bridge_faults.py` and `tests/station/publish_progress_test.cpp`.
