# After a step back, a silent controller's coverage returned to the wrong clock

**Found by** an independent test.

**How it showed.** A controller failed while the pump's clock was 100 s fast. Once the corrected clock reached that time again, the `complete` interval ended 100 s after the failure.

**Cause.** For a controller's current series, a time that the clock had read twice was assigned to the newest clock span.

**Fix.** It is assigned to the span with the clock that received the controller's last message, which `clock_runs` records. Without one, the largest correction applies. Always taking the largest was rejected, because it would narrow the intervals of controllers that still report.

**Cost.** Two lookups by key for each controller's coverage.

**Test.** `StoredCoverageTest.RepeatedTimeBelongsToTheClockOfTheLastMessage`.
