# An expired open hid `irrigation_interrupted`

**Found by** an independent test of the connectors. A second open had expired before the restart that closed the valve.

**Cause.** The alarm required the interrupted open to be the valve's last command.

**Fix.** Commands from before the restart that had no effect are ignored.

**Cost.** None.

**Test.** `tests/blackbox/station/test_station_monitoring.py`.
