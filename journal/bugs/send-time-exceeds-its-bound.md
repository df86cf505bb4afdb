# A send time was further off than its `sent_error_us`

**Found by** `RandomReadingTest.FailoverCausesNoAlarmAndNoDisorder`, whose seed 10 reached it once a failover's timing had changed. The code before that change failed on a fresh seed too, within about 120.

**How it showed.** A reading's send time was 1,388 ms off, with a bound of 1,052 ms.

**Cause.** A message's header has its uptime in whole seconds, so as a clock sample it is up to a second late. After a restart, a pump has only such samples.
Periodic readings all have the same fraction of a second, so eight of them moved the origin by up to that second. The bound allows half a second for it.

**Fix.** A sample that is at most 1.5 s later than the origin moves it by half a second less. A step that a handshake proves is followed in full, as before.

**Cost.** The origin follows a slow clock half a second later.

**Test.** `SendTimeTest.RoundedUptimesDoNotMoveTheOriginBeyondTheErrorBound`, which failed with 1,148 against 1,048 ms.
