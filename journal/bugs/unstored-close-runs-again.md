# A close that had overtaken the stream ran again after a lost pump disk

**Found by** reading the code, as a twin of [the retried closes](queued-close-retries-run-again.md).

**Cause.** A controller applies a close from a request at once, and the pump then shows it as `applied`. Its request tag was stored only with the command itself, a round trip later or when a full
inbox had room again. If the pump's disk was lost before that, a retry ran again and ended a later opening.

**Fix.** The valve's ledger holds the tag and the id of such a close until the inbox has the tag. The valve still closes before the write. The id is needed because the command itself may arrive
after a restart, and is no duplicate.

**Cost.** The ledger's record has version 3. One more write for each close that has a request id and overtakes the stream, and about 100 bytes of RAM.

**Open.** The ledger holds 4 tags. Closes must run while the inbox is full and however many there are, so a fixed record cannot hold them all. The daemon's archive of tags has no ids, and was not extended.
A flash that refuses the write loses the tag at a restart.

**Tests.** `CloseThatRanWithoutBeingStoredDoesNotRunAgain`, `UnstoredCloseIsNoDuplicateOfItselfAfterARestart`, and the expected failure `KnownIssueOldestOfFiveUnstoredClosesRunsAgain`.

**Resolved** ([compare-and-set](../valve-compare-and-set.md)). No close waits for the inbox any more, and its record follows it at once. Test: `CloseThatRanBehindAFullInboxDoesNotRunAgain`.
