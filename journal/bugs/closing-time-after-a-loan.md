# A lender showed its own closing time after a loan

**Found by** an independent test of the fix that keeps an opening across a pump's restart. The lender said "due to close" in 112 s, while the borrower's opening had 2 hours left.

**Cause.** That fix kept `closes_us` for every doubt.

**Fix.** Only a restart or silence keeps it.

**Test.** `EndOfAnOpeningIsUnknownAfterAnAssignment`.
