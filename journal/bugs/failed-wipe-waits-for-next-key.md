# A wipe that failed twice left an earlier key on flash

**Found by** a review of the [fix for early restarts](early-restart-forgets-corrupt-order.md).

**Symptom.** After a power loss in a key change, the boot wipes the earlier key. If I/O errors failed that and the one retry, the key
stayed readable until the next order. Sums whose write had failed waited as long.

**Cause.** The maintenance timer stopped when a step failed, as it does when nothing is left.

**Fix.** It runs again every 10 s while a wipe or the sums are pending.

**Test.** `StateFloorTest.FailedWipeOfAnEarlierKeyIsRetriedWithoutAnOrder`.
