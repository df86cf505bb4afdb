# Silent valves keep a program from opening the others

**Found by** an independent test.

**How it showed.** Of 3,333 valves only the first 370 ever got an open.

**Cause.** Each open had its own commit, for 1 s in each pass, from the first valve on.

**Fix.** A pass pipelines all its commands, first attempts first. Only the retry of an expired open has the long expiry.

**Cost.** None.

**Test.** `test_large_block_opens_and_stops_in_seconds`, `ValveAssessmentTest.OnlyAnExpiredOpenGetsALongExpiry`
