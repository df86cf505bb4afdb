# A second fault of an emptied pump hid an emptied controller's loss

**Found by** an independent test of the core. A pump and a controller lost their disks, and the controller reached the pump first. The pump was restored, and only then did
an intact controller prove the first loss. 3 readings had no gap.

**Cause.** A restore cleared the time of every first contact. Otherwise it would have raised a gap for each controller of the farm.

**Fix.** The time stays, and counts only when one of the pump's own controllers that the backup lacks appears within 7 days of it.

**First attempt.** Any proof of a loss counted. Two of four random histories on real processes then had an unverified gap for an intact controller, probably after a loan that the backup lacked.
`LoanAfterTheBackupRaisesNoGapForAnotherNewController` covers that. An independent test showed `readings_lost` too, for a controller that had been copied since. The gap is now always unverified.

**Cost.** A device that is installed between the backup and the restore gives that proof too. It [raises `readings_unverified`](restore-raises-unverified-gaps.md) for the devices that were installed in the last 7 days.

**Still open; no fix exists** if the pump is emptied again instead. Its first disk was the only one that knew of the readings, and the second the only one that knew of the first contact.
The other disks are then the same as after one loss and the installation of a new device. `KnownIssueSecondLossOfAPumpForgetsTheFirstContactOfAnEmptyDisk` expects the failure.

**Also open.** An independent test showed that the restore still hides the loss if every intact controller has come by a move from an unrevoked pump. The first attempt reported that case.
The fix takes each such controller for a loan after the backup, even if the backup has its move order. Checking for that order was not tried.
`KnownIssueMovedControllerProvesNoLossBeforeTheBackup` expects the failure.

**Test.** `RestoreKeepsTheDoubtOfAFirstContactForALaterProof`, `ControllerOfARevokedPumpProvesALossBeforeTheBackup`.

**Resolved** by [range reconciliation](../range-reconciliation.md). No pump keeps first contacts. The time before a disk's first reading is `unverified`, whatever other controllers show.
