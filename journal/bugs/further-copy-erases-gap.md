# A further copy of a controller's disk erased a true gap, or kept a false one

**Found by** an independent test of the core, in recorded histories. A controller had been restored, and had reused the numbers of 20 readings. Its pump lost its disk and counted
those. A second restore during the refill made the gap vanish. In another history, a gap of 241 stayed although the original disk had brought the readings back, after its copy and an empty disk.

**Cause.** A copy names its first own sequence number, but not the copy that it was made from. The pump let it inherit the lost numbers of every earlier copy, and took the refilled readings
for the lost ones. A returning original inherited none, because the pump knows where a copy begins only until the next disk.

**Fix.** In both cases the disk inherits the lost numbers, so the count is never too large, and the pump stores a gap without a count.

**Rejected.** Keeping the count if the abandoned copy ends before the new one begins. That copy may have had further queued readings, so the count could be false.

**Cost.** Such a gap has no exact count, and stays although everything may have returned.

**Test.** `tests/transport/uncounted_gap_test.cpp`: `RefillOfReusedNumbersFromAFurtherCopyLeavesAGap`, `OriginalThatReturnsAfterItsCopyAndAnEmptyDiskEndsTheCount`.
