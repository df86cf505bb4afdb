# With over 32 dead pumps, `lockout` never said "All reachable"

**Found by** a tester, on real processes.

**Cause.** A summary listed at most 32 silent pumps, and a pump is excused only if every listener lists it.

**Fix.** It lists all of them. The largest possible summary, with 127 scattered ids that are both silent and echoed, then has 2,897 bytes, so the limit rose from 2,400 to 3,000. That is still within 16 fragments.

**Tests.** `LockoutLimitTest.AnyNumberOfDeadPumpsIsExcused` and `StatementTest.LargestSummaryOfAFarmWithScatteredIdsFits`.
