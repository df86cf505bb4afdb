# The readings of a controller's earlier disk were lost without a gap

**Found by** a review of the [known issue](lost-readings-without-gap.md), which claimed that no fix exists, and by random histories
in an independent test of the core. A controller got an empty or restored disk. Any time later its pump lost its own or was replaced, and
no gap counted the readings of the first disk.

**Cause.** Only the pump knew of them, although it had every chance to tell the new disk.

**Fix.** The pump sends those ranges to the new disk until a query confirms each, and every audit names them again.
In 1,437 random histories with a lost controller disk, those with missing readings and no gap fell from 1,164 to 453. That count
includes readings that were still queued on the lost disk.

**Wrong guess.** Nine of those histories counted more than was missing on all pumps together. A gap is about one pump, though. No pump
counted more than it lacked itself, which `RandomHolderTest` now checks.

**The first fix confirmed a range only with the next audit,** up to a minute later. On real processes, a pump that lost its disk in that minute had sent one
range of two. The confirmation is now immediate (`ShortSessionTransfersEveryOrphanRange`).

**It also raised a false gap,** as an independent test of the fix showed: a backup of 0.1.0 or 0.2.0 names no disk, so the pump counted 43 readings
instead of 3. Its position now stands for any disk that is older than its id (`BackupOfAReleasedVersionKeepsItsReadingsOutOfAnOrphanRange`).

**Cost.** A round trip for each range in each audit, flash record 16, about 200 bytes of RAM, and two more sets in a controller's row.
Too many ranges, and numbers that several lost copies of one disk have reused, give [an unknown count](gap-omits-orphan-ranges.md).

**Test.** `tests/pump/holder_test.cpp`: `GapCountsTheReadingsOfEarlierControllerDisks`, `GapOfAnEarlierControllerDiskEndsWhenThatDiskReturns`,
`FormerPumpCountsTheReadingsOfAnEarlierControllerDisk`, `OnlyTheSuccessorCountsARevokedPumpsReadingsOfAnEarlierControllerDisk`,
`ExchangeOfMoreOrphanRangesThanFitEndsOnALossyPath`.
