# A reading from the future stopped `prune` silently

**Found by** an independent test of the operator's tools. After one reading under a clock ten years ahead, `prune`
deleted nothing and gave no reason.

**Cause.** Pruning deletes a prefix, which ended at the first date after the cutoff.

**Fix.** `prune` counts and reports what it keeps, and `--trust-clock` deletes it.

**Rejected, and limits.** Deleting them by default was rejected: a clock that is wrongly set back leaves exactly the
same data, and then new readings would be deleted.

**Cost.** None.

**Test.** `tests/blackbox/test_station_clock_steps.py`.
