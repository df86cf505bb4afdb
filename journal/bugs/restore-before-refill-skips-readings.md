# A cursor skipped readings after a restore of a disk that 0.3.0 had started empty

**Found by** the review of the limits.

**How it showed.** A cursor from the lost disk passed over the readings that the old version had stored on the next one.

**Cause.** A recognised restore explained every refill, because such a database looks like a backup from before the first reading of a controller.

**Fix.** The send times tell them apart. If the lost messages were sent before the next stored message arrived, the restore does not explain them, and the readings get new cursors.

**Cost.** A backup of 0.3.0 or earlier that was made while a new controller had a backlog repeats its readings once. Lost messages without a send time prove nothing.

**Test.** `test_restore_before_the_first_refill_skips_nothing`.
