# One restore raises `readings_unverified` for new controllers

**Found by** an independent test of the gaps. A pump was restored once, from a backup that lacked one newly installed controller. Every reading was refilled.
The pump still stored an unverified gap for each controller that it had first heard in the last 7 days. With every controller in the backup, it stored none.

**Cause.** It is the cost of [keeping the first contacts across a restore](restore-forgets-first-contact.md). A controller that the backup lacks may be newer than the backup, or it may prove
that the pump had been emptied before the backup. In the second case, each controller that first appeared with an empty disk may have lost readings. The pump does not tell the two cases apart.

**Attempts.** The gap was first `readings_lost` for a controller that had been copied since, and a loan after the backup raised it too. Both are fixed.
Clearing the first contacts at a restore removes the gap, but hides the real loss of `RestoreKeepsTheDoubtOfAFirstContactForALaterProof`.

**Still open.** The returning controller could state when it first reached this pump. A time after the backup would prove no earlier loss. That needs a stored time and a change of the radio protocol, and was not tried.

**Test.** `KnownIssueRestoreThatLacksAControllerReportsAnotherNewOne` expects the failure.

**Resolved** by [range reconciliation](../range-reconciliation.md). One controller's ranges imply nothing about another's.
