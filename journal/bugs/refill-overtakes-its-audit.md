# A refill that had overtaken its audit ended without a gap

**Found by** an independent test of the fixes. A controller was revoked after 30 of its 300 readings had returned to an empty pump,
and in 1 of 48 cases no gap counted the rest.

**Cause.** Only the audit told the pump what to expect. Its query yields to the refill, and a lost one waits for a long timeout.

**Fix.** The request that opens a refill also states the range that it is in. The other ranges of a controller that has moved
still depend on the audit until the refill reaches them.

**Rejected.** Holding the refill until the audit has answered would leave the same time without a count, and return fewer readings in it.

**Cost.** 21 bytes in a refill's request. A controller that leaves a successor before any query is answered has its next pump count a revoked
pump's evicted readings too. One history on real processes had such a double count, of 306 readings; it was not traced.

**Test.** `RevocationAfterTheFirstRefilledReadingLeavesAGapOnALossyPath` in `tests/pump/holder_test.cpp`.
