# Setting the clock ended the loss alarms

**Found by** an independent test.

**How it showed.** A loss that was found under an unset or slow clock had no `readings_lost` or `disk_lost` once the clock was set.

**Cause.** The week of the alarms was measured on the wall clock.

**Fix.** It is measured in [uptime](../coverage-across-clock-steps.md).

**Cost.** One query for each commit, and one row write a minute. Time without power does not count, so an alarm can last longer.

**Test.** `OutlastsTheCorrectionOfASlowClockWithItsAlarm`.
