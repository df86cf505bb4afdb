# A reboot after 30 silent days raised `clock_wrong`

**Found by** a review of the fix for [a silent winter](winter-raises-clock-alarm.md).

**Cause.** Only messages recorded that the pump was running. After a reboot, the whole time since the last message counted as time in which the host was off, and over 30 days of that as a step of the clock.

**Fix.** Each hour, the daemon saves in `uptime.json` the interval in which the pump was never off for over 30 days. A silence within it raises no alarm.

**Rejected.** A row in `clock_runs`: it is keyed by a message, and pruning and send times depend on it.

**What no program can know.** A pump that was off for over 30 days looks like one whose clock has stepped, and still raises the warning.

**Cost.** One small synced file an hour. Without the file, the earlier rule applies.

**Test.** `test_reboot_after_a_long_silence_raises_the_alarm_only_after_a_long_outage`.
