# Interrupted evictions filled a controller's control log for good

**Found by** an independent test, with intermittent write errors, and with 11 kills during boots. The twins came from reading.

**How it showed.** After the fault had ended, the controller took no message of a new stream and delivered no reading after a move. `status` showed no error, and no restart helped.

**Cause.** An eviction copied all state records to the last page, and released the oldest page only if every copy succeeded in one call. Each attempt used up more of that page, and
other records went there too. Once it was full, nothing could be copied or released.

**Fix.** [Making room in a log](../making-room.md). The twins:

| Log | How it could be stranded | Fix |
| --- | --- | --- |
| Outbox | 255 failed completion records filled the reserve of a full outbox. | The completion then counts in RAM. |
| Orders | Successful copies between failed ones pinned every page of the reserve. | Compaction erases the copies of the oldest page and starts again. |
| Confirmed serials | Each failed confirmation used one of 511 entries. | A retry continues its entry. |

The key log already erased an incomplete page before each attempt, and an update slot has no append-only part.

**Cost.** One more scan of the application log at boot. No format changes.

**Test.** `tests/core/storage/log_space_test.cpp` and `DiskFaultSweepHeavyTest`.
