# Receipts for a mismatched neighbour

**Found by** an independent review of the core, by reading: such receipts had no timeout and could fill
a relay's queue.

**Result.** It no longer reproduces, and no code changed. The test fills the queue until the relay
refuses receipts, and keeps the link alive and mismatched. The link counts as stalled after 4 to 8 s,
and a queue that is more than half full drops the receipts for a stalled link. That rule came after the
review and had no test for this case.

**Test.** `ReceiptsForAMismatchedNeighborDoNotBlockOtherReceipts`.
