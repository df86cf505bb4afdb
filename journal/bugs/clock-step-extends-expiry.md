# A step back of the clock extended `expires_us`

**Found by** an independent test of the valves. A pump started with a slow clock, which was corrected and
later stepped back. An open ran 30 minutes after its `expires_us`.

**Cause.** The reference against steps back was the time at the start, and never rose.

**Fix.** Every reading of the wall clock raises it.

**Cost.** After a clock was ahead at any time, `expires_us` counts against that time until the daemon
restarts. The error says so.

**Test.** `tests/blackbox/daemon/test_wall_clock.py`:
`test_step_back_extends_no_expiry_after_a_start_with_a_slow_clock`.
