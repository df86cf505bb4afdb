# An upgraded controller was taken for one with another disk

**Found by** an independent test of the operator's tools, in two histories without a loss. A device that was installed during a loan raised `readings_lost` at its emptied lender.
A second successor that was restored from a backup of 0.2.0 raised `readings_unverified` for each controller.

**Cause.** The controller took its first copy id for a restore. The pump took the first disk id of a migrated record for a change of disk, after the tables that the backup had missed.

**Fix.** The first copy id begins at sequence number 0, like that of an original. A log that is older than its id is the one that a migrated record has known.

A power loss in the upgraded controller's first start had the same effect, because only RAM knew that the id was the first. The copy history is now written after that id.

**Still open; no fix exists.** A controller that is restored from a copy of 0.2.0 looks like one that is upgraded. If its pump is emptied or restored from 0.2.0 too, every disk is the same as at a first upgrade,
and the readings since have no gap (`KnownIssueOldCopiesOfBothNodesLeaveNoGap`). A later backup of the pump names another disk, and raises one (`OldCopyOfTheControllerIsReportedByAPumpWithANewBackup`).

**Test.** `UpgradedLogOfADeviceThatWasInstalledDuringALoanIsNoRestoredCopy`, `PowerLossDuringTheUpgradeIsNoRestore`, `OldBackupOfASecondSuccessorLeavesNoGap`.

**Resolved** by [range reconciliation](../range-reconciliation.md). Disks have no ids any more, so an upgrade is an ordinary restart.
