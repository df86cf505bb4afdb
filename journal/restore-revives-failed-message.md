# A restore delivered a message that had failed unsent

**Found by** an independent test of the core. A cancelled close ran in the same way; an open did not, because a start expires it.

**Cause.** The backup holds the command as queued, and only the lost database knew of its failure.

**Rejected.** Failing every queued command at a restore would drop the messages that the pump still owes.

**First attempt.** It failed a message whenever a loan could not be ruled out, estimated the backup's table version from its epoch, and replaced each queued close
with a new one. An independent test of the fix showed owed messages that failed after mere rotations, and a close whose id never became `applied`.

**Fix.** A message fails unsent only by a revocation, which the pump learns again, or by a move. The database now has the table's version, and a restored message fails,
with an unknown delivery, if the table's history lists a move of its controller after that version. Without that evidence it is delivered: from the backup of an earlier
release, or if the loan has left the history, which has 8 versions and 63 ids.

**Still open.** A close that was cancelled after the backup is applied. Its backup is the same as that of a pump which still owes it, and a restore closes the valve in
any case (the expected failure `KnownIssueCancelledCloseIsApplied`).

**Checked too.** The controller remembers only the last skip of a stream, so a restored message before a cancelled command is `failed` although it was stored. Its
delivery is given as `unknown`, and it is not repeated.

**Tests.** `RestoredCommandTest`.
