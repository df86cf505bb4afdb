# A copy of an unheard copy hides lost readings

**Found by** `RandomHolderTest`, seed 4534 of the campaign with flash faults. It is open, and there was no time for an attempt.

**How it shows.** A controller is restored, and accepts readings while it is cut off. They reuse the numbers of acknowledged ones. That disk is copied, and the controller runs from the copy.
If the pump then loses its disk, no gap counts the original readings.

**Cause.** A copy states where it begins, but not which copy it was made from. The pump has never heard the first one, so it assumes that the second continues the disk that it knows.
A fix needs the parent's copy id in the flash and in each request.

**Test.** The expected failure `KnownIssueCopyOfAnUnheardCopyLeavesNoGap`.

**Resolved** by [range reconciliation](../range-reconciliation.md). Copies have no ids any more. Every restart is `unverified`, so no chain of copies can hide readings inside a `complete` interval (R1).
