# After a boot of the host, ended opens filled the limit

**Found by** a tester, on real processes.

**How it showed.** The open of a revoked or moved controller had long ended, but no report said so. After each boot of the host it counted against `--max-open` again, for its whole duration.

**Cause.** An open of an earlier boot was at most as old as the present uptime.

**Fix.** Its age includes the uptime that `clock_spans` proves for the earlier boots.

**Cost.** None. An open that 0.4.0 accepted has no event, and keeps the old bound.

**Test.** `ValveEventsTest.EventOfAnEarlierBootAgesByTheProvenUptime`, and the tester's script for the daemon's use of it.
