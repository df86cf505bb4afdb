# An identity for another pump that is installed at the upgrade copies the log

**Found by** an independent test of the operator's tools.

**Symptom.** A controller of 0.1.0 or 0.2.0 got its upgrade and an identity for another pump in one visit. About 1,150 acknowledged readings were then stored
at both pumps, and the new one counted all older readings in a gap. Nothing was lost.

**Cause.** Those versions record no pump before the first move, so the first boot assigns the log to the pump in the identity.

**Still open.** The controller's flash and the pump's database are the same in two histories: the identity has changed, or the pump has lost its disk.
The second needs the refill and the gap, and the old pump may be down or out of reach for longer than the log lasts.

**Rejected.** The source of the newest inbox message names a pump, but many controllers have none. If the identity changed under the old version, it also names the
wrong one, which would then get the copies and the false gap, while the right one would get no refill.

**Test.** The expected failure `KnownIssueIdentityThatChangesAtTheUpgradeCopiesReadings`. `ChangeOfPumpByIdentityCopiesNoReading` installs the identity after the upgrade.

**Since [range reconciliation](../range-reconciliation.md).** Such a log has an unknown holder. The new pump gets the copies, and raises `readings_unverified` instead of claiming a loss. `LogWithoutARecordedPumpGoesToTheNewIdentitysPumpWithoutAClaimOfLoss` asserts that.
