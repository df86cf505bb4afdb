# A restart and a move during a backfill copy it to a second pump

**Open.** Found by an independent test of the [fix for a repeated gap](gap-on-two-successors.md).

**Symptom.** A controller restarts while it backfills a revoked pump's readings, and is then moved. Those that it had
backfilled since its last acknowledged reading also go to the next pump, with the same ids.

**Cause.** The new holder is saved only with a gap, a settlement or the end of the audit.

**Not tried,** for lack of time: saving the ledger with each answer, which would cost a write for each reading.

**Test.** The expected failure `RestartDuringABackfillIsExpectedToCopyItToTheNextPump` in `tests/transport/holder_test.cpp`.
