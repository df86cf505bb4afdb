# Commands that waited in a paused station ran late and out of order

**Found by** independent tests of the connectors and the console. An MQTT open with an expiry of 5 s ran 35 s later,
after `offline` and a confirmed close. A block's HTTP close was stored before the open that preceded it in 3 of 18
tries.

**Cause.** The expiry began when the daemon got the command, and HTTP threads raced.

**Fix.** HTTP commands run on one thread in the order of the kernel's receive times. An MQTT command is dated by the
last request that the broker answered before it, and runs only while the broker has answered in the last 15 s.
The wait is deducted from the expiry, and an open or a cancel that another interface has overtaken is refused. The station
did this at first, which [was not enough](delayed-open-overrides-close.md).

**Rejected, and limits.** An absolute expiry for the daemon would refuse every open after the clock is set back. A close
always runs, because over MQTT it may be the later command.

**Cost.** HTTP commands are no longer committed in parallel. Over a slow link an open's expiry is shorter by up to a
round trip and half a second.

**Test.** `tests/blackbox/station/test_station_http_delays.py` and `tests/blackbox/station/test_station_bridge_faults.py`.
