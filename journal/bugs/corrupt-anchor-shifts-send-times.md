# A corrupt anchor made send times 4,096 s early

**Found by** `RandomReadingTest`, once it checked send times (seed 34 with clock steps).

**How it showed.** In a refill, the readings of a stream without a readable anchor had a `sent_us` that was 4,096 s early.

**Cause.** The inventory gives an unknown uptime as 0. The pump expanded the times from there, with the origin of the series' previous range.

**Fix.** Such a range of an earlier boot drops the origin, so its times are unknown. The running boot has no such rule, because its first second has the same encoding.

**Cost.** None.

**Test.** `InvariantsHoldUnderEveryFaultWithClockSteps`.
