# A restore delivers a message that had failed unsent

**Found by** an independent test of the core. It is open. A cancelled close runs in the same way; an open does not, because a start expires it.

**Cause.** The backup holds the command as queued, and only the lost database knew of its failure.

**Why it stays.** The same backup can belong to a pump that still owes the message. Failing every queued command at a restore would drop those accepted messages and closes.
Failing them only after a missed assignment table would cover the reported loan, but not a cancel, and would drop messages when the loan is only possible. Neither was built.

**Test.** The expected failure `KnownIssueRestoreDeliversAMessageThatHadFailedUnsent`.
