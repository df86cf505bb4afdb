# Pages of a site's readings skipped some

**Found by** a second independent test of the connectors. While two devices of one site sent, polling clients missed up
to 5 of 1,024 readings.

**Cause.** Each device was queried in its own snapshot, so a page could end beyond a reading that the first query had
not seen.

**Fix.** All queries of a page end at the cursor that was last before the first one.

**Cost.** None.

**Test.** `tests/station/site_paging_test.cpp`.
