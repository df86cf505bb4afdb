# A reading from the future stopped `prune` silently

**Found by** an independent test of the operator's tools. After one reading under a clock ten years ahead, `prune`
deleted nothing and gave no reason.

**Cause.** Pruning deletes a prefix, which ended at the first date after the cutoff.

**Fix.** Such a reading is deleted with the first later one that is old without doubt.

**Failed attempt.** At first `prune` only reported these readings and needed `--trust-clock`, because a clock that is
wrongly set back leaves the same data. But `prune` refuses a cutoff after the clock's time, so a true date is refused
under such a clock, and one that is computed from that clock still gives a true age.

**Limit.** If a clock stays behind until it has passed a true cutoff, the readings that it has dated are deleted early,
and now the earlier ones with them. No stored time can show that.

**Test.** `tests/blackbox/station/test_station_clock_steps.py`.
