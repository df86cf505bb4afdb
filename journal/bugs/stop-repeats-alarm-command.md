# An orderly stop repeated an alarm whose command succeeded

**Found by** a tester.

**How it showed.** After SIGTERM the station exited in 2 s. Its command of 5 s succeeded, and ran again after the start.

**Cause.** The exit neither waited for the command nor ended it.

**Fix.** A stop first waits for the command, while programs and the bridge keep running. The unit has `KillMode=mixed`, so that systemd signals only the station; that was not run.

**Cost.** A stop can take 32 s more.

**Test.** `test_stop_waits_for_a_running_alarm_command`.
