# An old open runs again after a lost pump disk

**Found by** an independent test of the core, which retried an id after 150 later opens.

**Cause.** After the loss of the pump's database, only the controller knows the id. It knew the last 16 tags, and those that its inbox still held.

**Fix.** It also searches the reports in its outbox, which keeps about 9.5 hours of readings. So it knows each id whose report could refill the pump.

**Cost.** One scan of the outbox for each valve command with an id.

**Open.** Ids are arbitrary strings without an order, so a bounded flash must forget some. A filter would instead drop new opens as duplicates.
An absolute `expires_us` makes the pump refuse a late retry.

**Tests.** `RetryIsADuplicateWhileTheOutboxHoldsItsReport`, and the expected failure `KnownIssueRetryRunsAgainOnceBothLogsHaveEvictedIt`.
