# A send time was minutes outside its bound

**Found by** an independent test.

**How it showed.** After a 5-minute correction across a restart of the pump, `sent_us` was 300 s early, and `sent_error_us` 1 s.

**Cause.** The stored origin stayed for 8 samples, and the bound only ever fell. A backlog had no sample at all.

**Fix.** The bound covers the distance to the least delayed sample. It is null without a sample, unless `clock_spans` proves that the clock has not stepped. The origin follows a step of a running pump at once, and yields to a handshake that refutes it.

**Cost.** After a boot of the host, a backlog has no bound. After a step of under 10 minutes across a restart, `sent_us` still follows only after 8 samples, with a bound that says so.

**Test.** `ErrorBoundCoversAStepWhileThePumpWasOff`, `FollowsASmallStepAtOnceWhileThePumpRuns`, `RandomReadingTest` with clock steps.
