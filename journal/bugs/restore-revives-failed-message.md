# A restore delivered a message that had failed unsent

**Found by** an independent test of the core. A cancelled close ran in the same way; an open did not, because a start expires it.

**Cause.** The backup holds the command as queued, and only the lost database knew of its failure.

**Rejected.** Failing every queued command at a restore would drop the messages that the pump still owes.

**First attempt.** It failed a message whenever a loan could not be ruled out, estimated the backup's table version from its epoch, and replaced each queued close
with a new one. An independent test of the fix showed owed messages that failed after mere rotations, and a close whose id never became `applied`.

**Fix.** A message fails unsent only by a revocation, which the pump learns again, or by a move. The database now has the table's version, and a restored message fails,
with an unknown delivery, if the table's history lists a move of its controller after that version.

**Second fix.** Without that evidence the message was still delivered: from the backup of an earlier release, or if the loan had left the history, which has
8 versions and 63 ids. It now fails unless the history rules a move out. A backup without a version counts from the table of the last state that its records name,
if the pump passes through that state, and otherwise from the first table. So a farm without moves loses no message, whatever its rotations.

**Cost.** A message that is still owed fails, with an unknown delivery, if the history no longer reaches back to the backup. A test of the fix
found that tables which the pump had seen after the restore counted towards that limit; each checked table now advances the version.

**Still open, with no fix.** A close that was cancelled after the backup is applied. The cancel involves no other node, so after the restore every disk is the same
as if the pump still owed that close. No rule can both deliver an owed close and withhold a cancelled one. The first attempt chose the other side, and no
restored close became `applied`, not even at an upgrade from a copied directory. It changed nothing at the valve, because a restore closes it in any case, and the
restored database shows `queued` after `cancelled` under either rule (the expected failure `KnownIssueCancelledCloseIsApplied`).

**Checked too.** The controller remembers only the last skip of a stream, so a restored message before a cancelled command is `failed` although it was stored. Its
delivery is given as `unknown`, and it is not repeated.

**Tests.** `RestoredCommandTest`.

**Since 0.4.0** ([compare-and-set](../valve-compare-and-set.md)). Both proofs stand. Tests: `CloseThatWasCancelledAfterTheBackupIsAppliedAndReported`, `OwedMessageFailsOpenlyIfTheHistoryCannotRuleOutAnAssignment`. Valve commands no longer leave gaps in the message stream, so a stored message before a cancelled one is `acknowledged`.
