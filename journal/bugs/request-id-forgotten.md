# A controller forgot its only request id

**Found by** an independent test of the valves. After 1,800 messages and a lost pump disk, the retry of an
open ran again.

**Cause.** The ids were looked up among the valve messages, which checkpoints evict from the same pages.

**Fix.** The last 16 tags are written again before each eviction.

**Cost.** 128 bytes of RAM, and up to 136 bytes in each page of the control log.

**Test.** `tests/transport/valve_safety_test.cpp`: `ControllerRemembersARequestIdThatItsLogHasEvicted`.
