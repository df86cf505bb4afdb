# Many valve events stopped the MQTT bridge over short connections

**Found by** an independent test of the clients. After 3,300 opens were cancelled, 15 connections of 7 s each published the events
of the same first 2,200 valves, and never the next reading.

**Cause.** The position was only an inbox cursor, which all valve changes between two messages share. Each connection began with
the first of them, and loaded all of them before it published one.

**Fix.** The position also has the serial of the last acknowledged change, in version 3 of `service.db`. Changes are loaded 200 at
a time.

**Limits.** After a restart of the node or a crash of the broker, the changes since the last message repeat once: a restored
database reuses serials, and only the cursor has a durable value.

**Tests.** `tests/blackbox/station/test_station_bridge_resume.py` and `tests/station/publish_progress_test.cpp`.
