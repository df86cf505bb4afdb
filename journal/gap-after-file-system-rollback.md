# A gap is too large after a file system is rolled back and forth

**Found by** a review of the fix for a [restore in place](gap-after-restore-in-place.md). A controller runs on an earlier image of its whole
file system, and then on the later one again. The pump has every reading, and still reports a gap.

**Cause.** Both images have one copy id. At the rollback, `LossAccount::record_disk` forgets the sequence numbers that the earlier image will reuse.
So readings that it had counted as lost do not shrink the gap when they arrive. It also counts stored readings that the later image has evicted,
which needs no fault of the pump.

**Open;** no fix was built. Keeping the forgotten ranges is wrong: new readings with reused numbers would then shrink a true gap
(`NewReadingsAfterAFileSystemRollbackDoNotShrinkTheGap`). A fix needs an account for each branch of the log, and a disk state that names its branch.

**Test.** Expected failures in `tests/transport/holder_test.cpp`: `UndoneFileSystemRollbackIsExpectedToKeepItsGap`,
`UndoneFileSystemRollbackIsExpectedToCountEvictedReadings`.
