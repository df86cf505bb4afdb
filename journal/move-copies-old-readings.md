# A move copied old readings to another pump

**Found by** an independent check of recorded histories: after a pump's replacement, each later move sent the
refilled readings again, and five loans copied 11 readings with no fault at all. An independent test of the
operator's tools saw the same after a change of pump by identity file.

**Cause.** The controller inferred the holder from its last 8 moves. It recorded no acknowledgement of a refill or a
backfill, treated a forgotten pump as a revoked one, and did not record a first pump.

**Fix.** The ledger records the holder at every acknowledgement, in 250 bytes: about 120 short intervals, or 80
of up to 5 days each.

**Still open.** Beyond that it forgets the oldest. If the log still holds those readings, they go to the current pump,
since a copy is better than a loss. That takes about 60 loans within one log; a later independent test confirmed it. A
complete fix needs the holder in each settlement, for which the outbox has no room, or a ledger of several records,
for which there was no time. `SeventyLoansWithinOneLogAreExpectedToCopyReadings` expects the failure.

**Cost.** Two records in the inbox log for each change of holder.

**Test.** `tests/transport/holder_test.cpp`: `SuccessorKeepsTheRefilledReadingsAtTheNextMove`,
`FiftyLoansCopyNoReading`, `ReadingsOfLoansThatOverflowTheLedgerAreNotLost`. `ChangeOfPumpByIdentityCopiesNoReading`
already passed with [the first pump recorded](commands-after-identity-change.md).
