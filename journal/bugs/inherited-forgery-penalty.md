# A forgery penalty passed to the next neighbour

**Found by** an independent review of the core, by reading.

**How it showed.** After two forged orders from one neighbour, a genuine order from the next holder of
its table index was refused.

**Cause.** The budget for failed signature checks was kept per index.

**Fix.** The budget records the id of its source, and starts full for another.

**Cost.** 256 bytes of RAM.

**Tests.** `ForgeryPenaltyTest.IsNotInheritedWithATableIndex`.
