# A gap omits all but 8 ranges of a controller's earlier disks

**Found by** a review of the fix for [earlier disks](earlier-disk-without-gap.md). After nine controller disks with 2 readings each, a pump that loses
its own disk counts 16 instead of 18. It first seemed to need that many disks, but one with eight loans is enough, because each loan splits the pump's range.

**Cause.** `OrphanLedger` has 8 entries, which all pumps share.

**Fix.** The ledger has the 13 entries that one flash record holds. That only moves the limit, so an entry that does not fit is replaced
by a marker for its pump. A pump that loses its disk then reports a gap without a count beside the counted one. So it does if the holder ledger has dropped entries.

**Rejected.** Merging ranges would count the borrower's readings as lost. A sum for the evicted entries cannot be compared with a backup that has some of them.

**The same for reused numbers.** An independent test of the core restored a controller twice. The pump took equal numbers of two copies for the same messages, and
counted 0 of 10 or 20 of 30. A copy does not name its origin, so the pump now reports that as unknown (`CopiesThatHaveReusedNumbersAreReported`).

**Cost.** 120 bytes of RAM.

**Test.** `GapCountsNineEarlierControllerDisks`, `GapCountsAnEarlierControllerDiskWithEightLoans`, `ExchangeOfMoreOrphanRangesThanFitEndsOnALossyPath`,
`RangesThatAnotherPumpEvictsFromTheControllerAreReported`, `EvictedReadingsWhoseHolderTheLedgerHasDroppedAreReported`.
