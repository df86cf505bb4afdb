# One damaged old reading stopped exports of later periods, and `prune`

**Found by** an independent test.

**How it showed.** With a flipped bit in a reading of two days ago, `export --from YESTERDAY` and `prune --before` failed. So nothing could remove the damage, and every backup failed.

**Cause.** A query by time scans, and now verifies, up to 1,024 rows before it seeks to its period, and as many beyond it.

**Fix.** After a scan has met damage, the query seeks through `inbox_minutes`. If that does not advance it, it halves the scan, and fails only at a length of one. Seeking first was rejected: it slows each page, and does not cover the rows after the period.

**Cost.** None without damage. A damaged row in one of the period's minutes, or the next one after them in the query's order, still stops the query.

**Test.** `BitFlipTest.DamageOutsideAPeriodDoesNotStopItsQuery`.
