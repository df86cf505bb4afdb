# Backfilled readings were not sent again after a restore

**Found by** an independent check of recorded histories. A pump was backed up, got a revoked borrower's readings,
and was restored before any new reading. The backfilled readings were then on no unrevoked pump.

**Cause.** A backfill does not move the pump's position. The restored pump had the same position and session
keys, so the controller saw no reason to ask again.

**Fix.** A restore ends the stored sessions. A controller that has ever backfilled or moved also repeats its audit
whenever its pump's boot tag changes, which covers a rolled-back disk image that the pump cannot notice.

**Cost.** Two queries or more from each such controller after a restart of its pump.

**Test.** `tests/pump/holder_test.cpp`: `RollbackToTheSamePositionRepeatsTheBackfill`.
