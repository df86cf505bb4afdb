# The limit on open valves miscounts

**Found by** an independent test.

**How it showed.** It forgot an open valve after a step forward and a restart, kept the deadline of a closed open, and refused a valve that already counted.

**Cause.** It took an open's age from the wall clock, and released entries only at capacity.

**Fix.** The age comes from the open's event, on the boot clock. Each open first checks its own valve's entry.

**Cost.** After a boot of the host, an unconfirmed valve counts for up to its whole duration again.

**Test.** `test_limit_counts_an_open_valve_after_a_step_forward`, `test_limit_takes_a_counted_valve_and_forgets_a_closed_open`
