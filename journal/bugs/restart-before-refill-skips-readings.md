# A restart before the first refill made a cursor skip readings

**Found by** an independent test of the clients. A pump started with an empty directory, stored 20 readings of new controllers, and restarted. After an old controller's refill, a cursor
from before the loss skipped those 20.

**Cause.** Only the refill reveals such a loss, and the [new range of cursors](cursors-after-a-restore.md) began at the start of the boot that saw it.

**Fix.** A controller refills before it sends anything new. So the range begins at the first boot after that controller's last stored message, which for an empty directory is the first one.
That also covers a rolled-back image.

A review of the fix suspected that a controller of 0.2.0 that is upgraded with a new identity file looks like such a refill to an intact pump, and would renumber its whole history. The range
therefore never reaches back past the upgrade (`test_refill_keeps_the_cursors_from_before_an_upgrade`). So an upgrade between the empty start and the
refill still skips the old version's readings (the expected failure `test_upgrade_before_the_first_refill_skips_nothing`).

**Open.** A controller that has sent nothing since an earlier restore may be refilling for that one, so its range still begins at the present boot. A test of the fix showed the skip if the directory is copied or restored
between the empty start and the refill (the expected failure `test_copy_before_the_first_refill_skips_nothing`). That database looks like any backup from before the controller's first reading. Renumbering from 0 in both
cases would repeat a pump's whole history after an ordinary restore; it was not tried.

**Cost.** If that controller had been silent for several boots before a rollback, the readings of those boots are renumbered too, and repeat.

**Test.** `test_restart_before_the_first_refill_skips_nothing`.

**Resolved.** [Every start begins a range](../cursor-range-at-every-start.md). `test_copy_before_the_first_refill_skips_nothing` passes.

**Resolved for an upgrade.** When a controller first proves a loss that no recognised restore explains, and its last stored message precedes the first range, all later messages get a new range.
Renumbering only the released version's rows was rejected: a client that has already skipped them holds a later cursor. `test_upgrade_before_the_first_refill_skips_nothing` passes.
`test_refill_keeps_the_cursors_from_before_an_upgrade` had the same set-up and required the skip for cursor 10, which the lost disk may have issued; `test_cursors_from_before_an_upgrade_repeat_nothing` replaces it.
A database that is also restored before the refill still skips. It looks like a backup from before that controller's first reading, and renumbering those would repeat a pump's whole history.
