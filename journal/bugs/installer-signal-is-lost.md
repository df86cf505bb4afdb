# An installer's `exec kill $PPID` did not always restart the daemon

**Found by** a tester who reviewed the fixes of updates.

**How it showed.** On a loaded host, 20 of 24 daemons kept running after the documented installer, and reported the image as `running`.

**Cause.** The supervisor syncs its record between the installer's start and its wait. If the installer had ended by then, the first `waitpid` succeeded, and nothing took the pending SIGTERM.

**Fix.** The supervisor forwards its pending signals before it exits, after it has recorded the outcome.

**Cost.** None.

**Test.** `test_signal_of_an_installer_that_has_ended_stops_the_daemon`.
