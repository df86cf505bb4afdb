# A lockout test cut the farm before every pump had seen it

**Found by** CI on a loaded host. It then failed in 6 of 96 runs.

**Symptom.** `test_every_pump_says_yes_only_after_a_cut_off_region_has_returned` found no `last_seen_us` at pump 2.

**Cause.** The test was wrong. Its set-up waited only until pump 1 had every summary, so pump 2 had not always heard pump 3 before
the cut, and rightly gave no time.

**Fix.** The test first requires the full answer from pump 2 too. Its other assertions are unchanged.
