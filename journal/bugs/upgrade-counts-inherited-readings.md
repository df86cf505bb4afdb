# An upgrade counted readings that an earlier successor had

**Found by** an independent test of the operator's tools.

**Symptom.** Under 0.2.0, a pump was replaced, its successor got the backfill, and the controller later moved to a third pump. At the upgrade, that one
raised `readings_lost` for all readings of the revoked pump.

**Cause.** The history of 0.2.0 records moves, but neither a backfill nor the time of a revocation. So the new ledger named the revoked pump as the holder.

**Fix.** If the first unrevoked pump after a revoked one is not the last pump, no node knows which of them has the evicted messages. The ledger then drops as many of them as
an outbox can hold, and the current pump stores an unverified gap. It still counts the earlier ones, which no successor can have.

**Rejected.** Making the first successor the holder moves the false gap there if the revocation came later, and hides a real loss while that pump is down.

**Cost.** Such an upgrade raises `readings_unverified` even if nothing is lost, and a real loss of up to 14,700 of those messages has no count.

**Test.** `LaterPumpDoesNotCountWhatTheSuccessorMayHave`. `SuccessorHasNoGapAfterALoanAndItsReturn` and `RevocationAfterAnUpgradeIsCountedDespiteAnotherFormerPump` cover the cases that stay exact.
