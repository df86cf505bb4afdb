# Concurrent pings made the daemon refuse closes

**Found by** a second independent test of the connectors. 63 pings to a silent controller raised `node_down`, and no
interface could close a valve.

**Cause.** 64 threads and the bridge could take all of the daemon's 64 connections.

**Fix.** The server has 48 threads, of which pings take at most 24 and orders 8.

**Cost.** Further pings get 503.

**Test.** `tests/blackbox/station/test_station_monitoring.py`.
