# A move copied old readings to another pump

**Found by** an independent check of recorded histories: after a pump's replacement, each later move sent the
refilled readings again, and five loans copied 11 readings with no fault at all. An independent test of the
operator's tools saw the same after a change of pump by identity file.

**Cause.** The controller inferred the holder from its last 8 moves. It recorded no acknowledgement of a refill or a
backfill, treated a forgotten pump as a revoked one, and did not record a first pump.

**Fix.** The ledger records the holder at every acknowledgement, in 250 bytes: about 120 short intervals, or 80
of up to 5 days each.

**The first fix forgot the oldest intervals,** so about 60 loans within one log still copied readings, as a later independent
test confirmed. The ledger now spills 24 intervals at a time into the outbox, where they outlive their messages. It had seemed
that this needed the holder in each settlement, for which the outbox has no room.

**Still open.** Version 0.2.0 kept 8 intervals, and an independent test of the operator's tools showed that the upgrade copies the readings before those to
the current pump. The flash does not name their pump, which may be none of the remembered ones. The same happens if a full or failing outbox refuses a spill.
No fix exists that loses nothing. Take two histories with the same flash: in one the forgotten pump is down and has the readings, and in the other it is revoked or emptied.
The controller cannot tell them apart until that pump answers, which may be never. These are its oldest readings, so a full log evicts them with the next page.
Any wait can therefore lose them in the second history, and not waiting copies them in the first.
`UpgradeAfterFiveLoansIsExpectedToCopyReadings` expects the failure.

**Cost.** Two records in the inbox log for each change of holder, and one in the outbox for each spill.

**Test.** `tests/pump/holder_test.cpp`: `SuccessorKeepsTheRefilledReadingsAtTheNextMove`,
`FiftyAssignmentsCopyNoReading`, `ReadingsOfLoansThatOverflowTheLedgerAreNotLost`,
`ReadingsOfAssignmentsThatOverflowTheLedgerStayWithTheirPumps`. `ChangeOfPumpByIdentityCopiesNoReading`
already passed with [the first pump recorded](commands-after-identity-change.md).

**Since [range reconciliation](../range-reconciliation.md).** `ReadingsWhoseHolderIsForgottenAreCopiedUnderTheirIds` asserts the copies, which keep their ids and raise no alarm.
