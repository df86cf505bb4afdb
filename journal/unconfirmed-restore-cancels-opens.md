# The audit did not expect the closes of an unconfirmed restore

**Found by** the promise check on real processes, in 1 of 30 runs: opens ended as `cancelled` without a client's close.

**Cause.** A restored pump restarted while it was still quarantined, and closed the valves in doubt again. The opens had not run, so their state was true.
The pump cannot tell that start from the restore of a copy that was made during the quarantine, because it keeps no anchor until the confirmation.

**Fix.** The audit counts a start as a close if no sample has shown the pump out of its quarantine since the restore. A review found that a first
version, which asked at the start, outlasted the confirmation and raced with it. The manual states it.

**Not tried.** A separate anchor for the quarantine would spare those opens.

**Test.** The cases with `PUMP_RESTORE` in `tests/blackbox/test_promise_check.py`.
