# An old open runs again after a lost pump disk

**Found by** an independent test of the core, which retried an id after 150 later opens.

**Cause.** After the loss of the pump's database, only the controller knows the id. It knew the last 16 tags, and those that its inbox still held.

**Fix.** It also searches the reports in its outbox, which keeps about 9.5 hours of readings. So it knows each id whose report could refill the pump.

**Cost.** One scan of the outbox for each valve command with an id.

**Second fix.** That only moved the limit, and messages and closes had one too. The inbox now gives each tag to a `TagArchive` before it evicts the
tag's page, and `fieldmeshd` keeps that in the file `request_tags`. A tag costs 8 bytes of disk and of RAM for ever, and an evicted page one sync.
An open's id that a client reuses at another pump, or any id that it reuses at an emptied pump, is now a duplicate however old it is.

**Rejected.** Archiving a tag when it is stored: the retransmission of a message that was destroyed with the newest page would be acknowledged and dropped.

**No fix exists for firmware with only its flash.** Ids are arbitrary strings without an order, so a bounded flash has the same state for two
different sets of them. It must then either run an old id or refuse a new one. A Bloom filter chooses the second, and once it is full it refuses every
open and close with an id for good. An absolute `expires_us` makes the pump refuse a late retry.

**Tests.** The tests of evicted ids in `tests/blackbox/daemon/test_request_retries.py`, `TagArchiveFileTest`, `RetryIsADuplicateWhileTheOutboxHoldsItsReport`,
and for firmware the expected failure `KnownIssueRetryRunsAgainOnceBothLogsHaveEvictedIt`.

**Since 0.4.0** ([compare-and-set](../valve-compare-and-set.md)). With `if_version`, which the product's clients send, a retry needs no flash. For an id alone the proof above stands. Test: `OpenWhoseIdBothLogsHaveEvictedRunsAgainOnlyWithoutAVersion`.
