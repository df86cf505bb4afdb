# The API refused a long header line and accepted unknown parameters

**Found by** an independent test of the connectors. One header line of 9 kB gave 400, and `status?x=1` gave 200.

**Cause.** The library has a fixed limit of 8 KiB for a line. Routes without parameters never looked at them.

**Fix.** A longer header line is cut, a longer request line gets 431, and every API query checks its parameters.

**Cost.** None.

**Test.** `tests/blackbox/station/test_station_http_delays.py` and `tests/blackbox/station/test_station_monitoring.py`.
