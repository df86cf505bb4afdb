# The correction of a host's clock hid an overdue valve

**Found by** an independent test of the [fix of the irrigation record](irrigation-record-is-wrong.md), which had caused it.

**How it showed.** A controller fell silent with its valve open, and the pump restarted with a clock that was an hour behind, as a host without a battery does. Once the clock was
corrected, `valve_overdue` did not come. With a clock of 1973 it would have been 54 years late.

**Cause.** The pump shifted the end of each opening by each step, also an end that an earlier boot had dated by the right clock.

**Fix.** It shifts only an end that this boot has dated. The first status after a boot dates it again. The time of the observation is shifted too, so a later boot whose clock is before that time
calls the valve overdue, as after any step back.

**Cost.** If the clock was behind before the restart too, the alarm of a silent controller comes early by the step.

**Test.** `test_step_after_a_restart_does_not_hide_an_overdue_valve`.
