# A revoked borrower's readings were lost without a gap

**Found by** a review of the [interrupted audits](false-readings-lost-alarm.md). A borrower was revoked, the controller's first query was lost, and so was its disk before the retry.

**Cause.** The lender forgot the borrower at any segment under the new state, because an audit would follow. A reading or a request could come first.

**Fix.** It forgets the borrower only at a request or query under that state. A request that announces a revoked pump's messages counts as the start of an audit.

**Regression.** If the revoked pump has had no reading of the controller, no audit follows. An independent test showed that the doubt then stayed, and that a later theft raised `readings_lost`.
It now also ends once the controller has been heard under that state for 30 s (`RevokedLenderWithoutReadingsLeavesNoDoubtForALaterRevocation`).
An earlier theft [still raises it](theft-after-revoked-pump-claims-loss.md).

**Still open.** The loss is silent if every query of those 30 s is lost while other segments arrive, and the disk is lost before the next one.
The attempt without a timeout caused the regression above, because the pump cannot tell lost queries from none. A fix needs the controller to answer each revocation of a pump, even one that
has none of its readings. That was not tried. `KnownIssueAuditThatIsLostForOver30SecondsLeavesNoGap` expects the failure.

**Test.** `ReadingThatOvertakesTheAuditOfARevokedBorrowerKeepsTheGap`, `RequestThatAnnouncesTheReadingsOfARevokedBorrowerLeavesAGap`.

**Resolved** by [range reconciliation](../range-reconciliation.md). The inventory precedes every reading of a session, so the pump has the borrower's range before the first new reading, and reclassifies it at the revocation without any further message.
