# An old open runs again after a lost pump disk

**Found by** an independent test of the core, which retried an id after 150 later opens. It is open.

**Cause.** After the loss of the pump's database, only the controller knows the id. Its flash keeps the last 16 tags, and those that its inbox still holds.

**Why it stays.** Ids are arbitrary strings without an order, so a bounded flash must forget some. A filter would instead drop new opens as duplicates.
An absolute `expires_us` makes the pump refuse a late retry.

**Test.** The expected failure `KnownIssueOldRequestIdRunsAgainAfterALostPumpDisk`.
