# A revocation ended a refill without a gap

**Found by** an independent test of the core. A controller was revoked during its pump's refill, and 688 acknowledged
readings were lost with no gap and no alarm.

**Cause.** The pump counted the promised readings as lost only when the controller came back with another disk.

**Fix.** It also counts them at the revocation, with those that it had staged and now discards.

**Cost.** None.

**Test.** `tests/pump/holder_test.cpp`: `RefillThatARevocationInterruptsLeavesAGap`.
