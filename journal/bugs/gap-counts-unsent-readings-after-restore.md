# A gap counted readings that no pump had acknowledged

**Found by** a check of recorded histories. A controller was restored twice from one copy, and its pump counted 15 readings, although it had every acknowledged one.

**Cause.** The copy's queued readings lay before a skip of the pump, so the controller backfilled them. Its query named all numbers up to the skip, including those that
a later stream had reused for new readings. The pump expected these, and counted them when the disk was replaced again.

**Fix.** The query ends with the stream of the skipped readings.

**Test.** `tests/transport/uncounted_gap_test.cpp`: `NewReadingsBehindARestoredBacklogAreNotPromised`.
