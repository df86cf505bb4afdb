# A gap is too large after a file system is rolled back and forth

**Found by** a review of the fix for a [restore in place](gap-after-restore-in-place.md). A controller runs on an earlier image of its whole
file system, and then on the later one again. The pump has every reading, and still reports a gap.

**Cause.** Both images have one copy id. At the rollback, `LossAccount::record_disk` forgets the sequence numbers that the earlier image will reuse.
So readings that it had counted as lost do not shrink the gap when they arrive. It also counts stored readings that the later image has evicted,
which needs no fault of the pump.

**Fix.** A pump that has numbers beyond the start of a boot refuses its request, and the controller gives itself a new copy id. The rollback is then an ordinary
restore, so the removed readings also become an orphan range. A pump that had accepted the same boot moves it to the new id.

**Rejected.** Keeping the forgotten ranges: new readings with reused numbers would shrink a true gap (`NewReadingsAfterAFileSystemRollbackDoNotShrinkTheGap`).
An id that only the pump knows: a restart before the controller learns it would count stored readings twice.

**Random histories then showed** a false gap when the original returned to a pump that knew only its copy. The pump now assumes that they share the messages
before the copy, and reports an unknown count if it lacks any.

**Cost.** One more request after a rollback. The pump misses a rollback if the image reuses all its numbers and restarts before the next session.

**Test.** `UndoneFileSystemRollbackEndsItsGap`, `UndoneFileSystemRollbackCountsNoEvictedReading`, `GapCountsTheReadingsThatAFileSystemRollbackHasRemoved`,
`BranchThatAFormerPumpAsksForRaisesNoGapAtTheCurrentOne`, `OriginalDiskThatThePumpHasNeverSeenRaisesNoCountedGap`.
