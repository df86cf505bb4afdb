# 31 days without a message raised `clock_wrong`

**Found by** an independent test of the clients.

**Cause.** Any interval of over 30 days between two messages counted as a step, although the host had run throughout.

**Fix.** Only the part of the interval before the host's last boot counts. The uptime accounts for the rest.

**Cost.** None.

**Test.** `test_long_silence_raises_the_alarm_only_if_the_uptime_lacks_it` in `tests/blackbox/station/test_station_clock_steps.py`.
