# A step of the clock changed the age of every contact

**Found by** a tester, with the project's clock shim on a real pump.

**How it showed.** A step forward of 10 minutes paged `silent_area` for running controllers, and one of a day raised `outbox_filling`.
One controller that failed under a fast clock kept both alarms from ever clearing, and never counted as silent.

**Cause.** A record had only the wall time of its last contact, and ten readers subtracted it from the present one.

**Fix.** The record also has the host's boot id and uptime. `ControllerRecord::get_last_seen_at()` gives the contact on the present clock, and both lists of controllers, the
daemon's and the station's, are built from it. A contact of an earlier boot is at least as old as the running boot. `PumpSession::seen_at_`, which did this for guests only, is gone.
Rewriting every record after a step was rejected: the station reads the old rows until that commit, and a crash loses the step.

**Other ages.** A step back by a controller's silence made its valve `closed` again, and a step forward of a week cleared `program_incomplete`. Both now use the boot clock.
`valve_overdue` still compares the end of an opening and a command's expiry with the wall clock; a step raises it rather than hides it.

**Cost.** 16 bytes in each record.

**Test.** `ContactAgeTest`, `OnlyTheUptimeEndsTheAlarmOfAFailedRun` and `test_step_of_the_clock_changes_no_contacts_age`.
