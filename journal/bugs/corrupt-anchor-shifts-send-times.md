# A corrupt anchor made send times 4,096 s early

**Found by** `RandomReadingTest`, once it checked send times (seed 34 with clock steps).

**How it showed.** In a refill, the readings of a stream without a readable anchor had a `sent_us` that was 4,096 s early.

**Cause.** The inventory gives an unknown uptime as 0. The pump expanded the times from there, with the origin of the series' previous range.

**Fix.** The inventory gives such a time as `kUnknownUptime`, so each time that is expanded from it is in the future, and unknown.
The first fix took an uptime and an origin of 0 for that, which it could not do in the running boot: an earlier stream of that boot was dated 4.5 hours early in a later test.
The controller also expanded times across an unreadable message, whose neighbours can be over 4,096 s apart. Such a message now ends the chain to an anchor.

**Cost.** Up to 15 readings beside a corrupt one lose their send times.

**Test.** `InvariantsHoldUnderEveryFaultWithClockSteps`, `CorruptOutboxTest`.
