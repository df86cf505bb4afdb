# A theft soon after a former pump's revocation raises a false `readings_lost`

**Found by** an independent test of the core. A controller was moved before its first reading, and its provisioned pump was revoked. It delivered one reading under that order,
and was revoked 20 or 45 s later. Its pump had every reading, but raised `readings_lost`.

**Cause.** It is a regression of [waiting for the audit](reading-overtakes-audit-of-revoked-pump.md) of a revoked pump's messages. The controller starts none if that pump has had no reading.
The current pump cannot tell that from lost queries, so it waits for two contacts under the new state that are 30 s apart.

**Attempts.** That timeout has narrowed the case, which first lasted until the controller's next session. Ending the doubt at the first contact, as before, hides real losses.

**Still open.** A fix needs the controller to answer each revocation of a pump, even one that has none of its readings. That was not tried.

**Test.** `KnownIssueRevocationSoonAfterALenderWithoutReadingsClaimsALoss` expects the failure. `RevokedLenderWithoutReadingsLeavesNoDoubtForALaterRevocation` is its control.

**Resolved** by [range reconciliation](../range-reconciliation.md). A gap needs an inventory that has listed its messages (R2). See `RevokedPumpWithoutReadingsRaisesNoAlarm`.
