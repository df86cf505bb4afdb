# `readings_lost` claimed losses that the pump could not know of

**Found by** independent tests of the gaps. The alarm fired with no reading lost: for a device that was first switched on within 7 days of its pump's restore
or after its pump's replacement, for an old revocation after the restore of a backup by 0.2.0 or at a borrower with an outdated `sites.json`, and for a revoked
borrower that the controller had never reached.

**Cause.** Each has a twin that does lose readings and leaves the same state. The empty disk of a new device is that of an old device that has lost its own. Both got the
same gap without a count.

**Fix.** A gap is *unverified* if the pump cannot know whether the controller has ever sent a message to the lost disk or the revoked pump. It raises
`readings_unverified`, which says that this is unknown, and `/api/v1/gaps` marks it. The controller passes it on as such.

**Rejected.** Taking a device that `sites.json` does not list for a new one: a restored list lacks the devices that were installed after the backup, so their losses would be silent.
Neither the list nor an identity has a time of issue, and a device can be installed long after that.

**Cost.** A true loss of both disks raises `readings_unverified` if nothing shows that the controller was in service. A pump that has once lost its disk raises it
for each later new device that its `sites.json` lists at the start, or for any without a list, because an emptied controller may return at any time.
A pump that has lost its disk after borrowing one controller raises it for each revoked controller of the lender.

An independent test of the fix showed the claim for a device that is installed while its dead pump is lent. `DeviceThatIsInstalledDuringTheLoanOfADeadPumpIsUnverified` covers that.

It also showed the claim for a listed device that is revoked before it was ever switched on. No list shows that a device has been in service, so the gap of
a revoked controller without a record is now always unverified, at a successor too. `RevocationOfAnUninstalledDeviceAfterARestoreIsUnverified` covers that.

**Interrupted audits.** A check in `random_holder_test.cpp` showed the claim for a controller that has been lent and loses its disk between two queries of an audit,
although its pump is intact. A revocation at that moment did the same. A pump that is rolled back to an image and lacks the unstated ranges is in the same state, so a gap must stay.

**Undone attempt.** Commit 0ffab06 stored that gap as unverified unless the pump had evidence of a loss. An independent test showed two real losses, of 45 and 75 readings, that then
raised only `readings_unverified`: a pump had restarted during its refill, or while it received a revoked borrower's readings, and the controller then lost its disk. The evidence was
only in RAM, and omitted former borrowers.

**Second attempt.** The gap is unverified unless the controller's row has evidence: a restore, a proven rollback, a new record or a missing message, until an audit has stated every range.
A pump cannot tell which revoked pumps have had readings: it may have missed the loan, or its record may be older than the revocation. So the controller says in each query whether
the pump has yet to get a revoked one's messages. That costs a flag in the query and version 7 of the row. A rollback that nothing has shown yet leaves only `readings_unverified`, as it does without an audit.

**`readings_unverified` without a loss** is no wrong answer. It says that the pump cannot know, and each case has a twin that loses readings and leaves every surviving disk the same.

**Test.** `test_device_that_is_installed_after_a_restore_raises_no_loss`, and in `tests/transport/uncounted_gap_test.cpp`: `RevocationThatMayPrecedeABackupWithoutOrdersIsUnverified`,
`OldRevokedControllerIsUnverifiedAtALentSuccessorAndItsBorrower`, `SuccessorReportsAControllerWithAnEmptyDisk`, `ControllerPassesTheGapToTheNextPumpDiskAndToASuccessor`,
`InterruptedAuditOfAnIntactPumpIsUnverified`, `RevocationDuringAnAuditOfAnIntactPumpIsUnverified`, `InterruptedAuditOfARefilledPumpIsUnverified`, `InterruptedAuditAfterACompleteTransferIsUnverified`.
The real losses are `InterruptedFirstAuditOfARestoredPumpClaimsALoss`, `RestartOfAPumpBetweenTwoRefilledRangesKeepsTheClaim`, `InterruptedTransferOfARevokedBorrowersReadingsClaimsALoss` and
`AuditThatEndsBeforeTheRangeOfARevokedBorrowerClaimsALoss`.
