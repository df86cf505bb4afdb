# A revoked borrower's evicted readings raised no alarm

**Found by** a review at the end of the work on backfills.

**Cause.** A backfill looked only at the messages in the log. The current pump had taken the skip over the others
for a loan.

**Fix.** The controller's ledger keeps the holder of evicted messages. A revoked holder's ranges pass to the
current pump, which [counts](lost-readings-without-gap.md) those that the log no longer has.

**The first fix missed upgraded pumps.** It took every sequence number below a 0.2.0 pump's position as stored,
the loans included. A test on files that 0.2.0 had written showed that. The pump now starts from its closed
streams, stored ranges and gaps. Only its own ranges still count as stored up to the position, because 0.1.0
forgot the messages before a skip, and would otherwise raise false gaps.

**The second credited earlier disks.** An independent test replaced a controller's disk under 0.2.0, and a later loss of 251
readings had no gap. Only sequence numbers below the position are now inherited. Below it, 0.2.0 did not record which disk
a stream came from, so an earlier disk can still hide a borrower's evicted readings from before the upgrade.

**Cost.** One query of the database for each controller after the upgrade.

**Test.** `tests/pump/holder_test.cpp`: `EvictedReadingsOfARevokedBorrowerAreAGap`,
`UpgradeCreditsNoLaterMessagesOfAnEarlierDisk`;
`tests/blackbox/released/test_released_moves.py`: `test_revoked_temporary_pumps_readings_are_backfilled_or_counted`.
