# A clock step widened a complete interval

**Found by** an independent test.

**How it showed.** After a refill under a clock that was 30 days slow and then set, coverage called the period of 250 lost readings `complete`.

**Cause.** A range grew across the step, so its two times came from different clocks.

**Fix.** Ranges store their origins and end at a step. Coverage [narrows the interval](../coverage-across-clock-steps.md) to what holds on both clocks.

**Cost.** Two columns in `ranges`, and one rewrite of a row for each 0.5 s of drift. After a step, an interval claims less time, or none.

**Test.** `CompleteIntervalHoldsOnBothSidesOfAClockStep`, `RecordedStepNarrowsAnIntervalWithoutANewReading`, `RandomReadingTest` with clock steps.
