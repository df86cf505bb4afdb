# Send times were wrong by the length of a pump's restart

**Found by** an independent check of recorded histories. After a pump was down for 15 s, `sent_us` was 17 s late
from the eighth reading on.

**Cause.** The pump trusts a later clock origin after 8 samples. Eight fresh readings that had waited together in a
relay gave it those, all with the same delay, and replaced the correct stored origin.

**Fix.** Samples that arrive within 20 s count as one.

**Cost.** After a step of the pump's clock forward by less than 10 minutes, the origin takes at least 140 s to follow.

**Test.** `tests/pump/holder_test.cpp`: `ReadingsThatWaitedInOneQueueDoNotMoveTheClockOrigin`.
