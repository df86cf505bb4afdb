# A gap omits all but 8 ranges of a controller's earlier disks

**Found by** a review of the fix for [earlier disks](earlier-disk-without-gap.md). After nine controller disks with 2 readings each, a pump that loses
its own disk counts 16 instead of 18. It first seemed to need that many disks, but one with eight loans is enough, because each loan splits the pump's range.

**Cause.** `OrphanLedger` has 8 entries, which all pumps share.

**Open;** no fix was built. One flash record has space for 13 entries, which would only move the limit. Merging ranges would count
the borrower's readings as lost. A fix needs a count for the evicted entries that a restored pump can compare with its backup.

**Test.** Expected failures in `tests/transport/holder_test.cpp`: `NinthOrphanRangeIsExpectedToBeMissingFromTheGap`,
`OneDiskWithEightLoansIsExpectedToOverflowTheOrphanLedger`.
