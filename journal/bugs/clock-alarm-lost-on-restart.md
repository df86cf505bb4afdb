# A restart of the station ended `clock_wrong`

**Found by** an independent test of the connectors. The alarm for a step of 10 days lasted only until the restart.

**Cause.** A forward step of less than 30 days was known only in memory.

**Fix.** The alarm also reads the clock runs that the daemon records for pruning.

**Rejected, and limits.** A step on a pump that has stored no reading for a day is still known only in memory.

**Cost.** None.

**Test.** `tests/blackbox/station/test_station_clock_steps.py`.
