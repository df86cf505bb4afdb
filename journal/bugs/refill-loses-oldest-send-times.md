# A refill lost the send times of the oldest readings

**Found by** an independent test.

**How it showed.** Up to 15 refilled readings had no `sent_us`, although their boot knew the time.

**Cause.** Their anchor was in an evicted page, and the boot ended before the next one.

**Fix.** The first message of each page has an anchor.

**Cost.** At most 12 bytes a page, which still holds 18 full readings. Pages that an earlier release wrote keep the defect until they are evicted.

**Test.** `RefillDatesTheReadingsAfterAnEvictedAnchor`.
