# A restart and a move during a backfill copied it to a second pump

**Found by** an independent test of the [fix for a repeated gap](gap-on-two-successors.md).

**Symptom.** A controller restarts while it backfills a revoked pump's readings, and is then moved. Those that it had
backfilled since its last acknowledged reading also go to the next pump, with the same ids.

**Cause.** The new holder is saved only with a gap, a settlement or the end of the audit.

**Fix.** The controller saves the ledger with each answer, and with each receipt of a successor's refill, which had the same bug.
Only readings that are [in flight](reading-in-flight-at-a-move.md) reach both pumps.

**Rejected.** One write for the whole range beforehand would leave the rest to a successor that may be dead, until the log evicts it.

**Cost.** 78 KB of writes for 1,000 backfilled readings. About 200 of them evict the executed valve commands from the flash.

**Test.** `RestartDuringABackfillCopiesNothingToTheNextPump`, `RestartDuringARefillCopiesOnlyTheWindowToTheNextPump`.
