# A gap counted readings that the pump had

**Found by** an independent test of the gap fixes. A controller ran from a copy of its directory, then from an empty one, and then from the original. Later its pump lost its disk.
All 3 readings were refilled, and a gap counted 3.

**Cause.** The pump knew where a copy had begun only while the controller ran on it. After the empty disk, it took all of the copy's range for an orphan, although the original shares its start.
The same mistake gave a gap without a count for a backup that followed an empty disk.

**Fix.** The controller's row keeps the last copy of each of 13 earlier disks. A disk that returns is compared with that copy, as if no other had come between.

**Wrong guess.** The sets of ranges seemed to show where the copy began. They do not if the original had queued readings then.

**Cost.** 20 bytes in the row for each replaced disk.

**Test.** `OriginalThatHasReturnedLeavesNoOrphanRange`, `OriginalThatHasReturnedCountsOnlyTheReadingsOfItsCopyAndTheEmptyDisk`, `BackupThatFollowsAnEmptyDiskLeavesAnExactCount`.
