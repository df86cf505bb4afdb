# The audit did not expect the closes of an unconfirmed restore

**Found by** the promise check on real processes, in 1 of 30 runs: opens ended as `cancelled` without a client's close.

**Cause.** A restored pump restarted while it was still quarantined, and closed the valves in doubt again. The opens had not run, so their state was true.
The pump cannot tell that start from the restore of a copy that was made during the quarantine, because it keeps no anchor until the confirmation.

**Fix.** The audit records whether a pump is quarantined at its start, and counts that start after a restore as a close. The manual states it.

**Not tried.** A separate anchor for the quarantine would spare those opens.

**Test.** The cases with `QUARANTINED_START` in `tests/blackbox/test_promise_check.py`.
