# A restore delivered a message that had failed unsent

**Found by** an independent test of the core. A cancelled close ran in the same way; an open did not, because a start expires it.

**Cause.** The backup holds the command as queued, and only the lost database knew of its failure.

**Rejected.** Failing every queued command at a restore would drop the messages that the pump still owes.

**Fix.** A message fails unsent only by a revocation, which the pump learns again, or by a move. So a restored message fails, with an unknown delivery, if the
table's history allows a loan of its controller since the backup. The database has no table version, but each version adds 4 to the epoch, so the
epochs in its controller records bound it, also in the backups of earlier releases.

A close can be cancelled at any time. So each restored close fails, and the pump queues a new one. It ends as `applied` if its report arrives, and otherwise as `unknown`.

**Cost.** A restored message also fails if the history cannot rule out a loan: after more than 8 tables, or after any two if the pump does not know the controller's own pump.

**Checked too.** The controller remembers only the last skip of a stream, so a restored message before a cancelled command is `failed` although it was stored. Its
delivery is given as `unknown`, and it is not repeated.

**Tests.** `RestoredCommandTest`.
