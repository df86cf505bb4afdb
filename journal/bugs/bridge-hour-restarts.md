# The bridge's hour began again with each start of the station

**Found by** a tester, who read the code.

**How it showed.** With a restart in each hour, no reading ever counted as saved by the broker. Retention then deleted nothing.

**Cause.** The broker's uptime since each acknowledgement was only in RAM.

**Fix.** `service.db` has the oldest pending cursor and its remaining time. With frequent restarts the position lags by up to two hours instead of one.

**Cost.** An idle bridge writes once in 5 s for an hour after its last reading.

**Test.** `PublishProgressTest.UptimeAccumulatesAcrossRestartsOfTheStation`.
