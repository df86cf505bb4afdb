# An MQTT open after a close of all valves was refused

**Found by** an independent test of the connectors: `superseded` in 6 of 10 rounds with 3,333 valves, without any fault.

**Cause.** The bridge added each poll's timeout to the broker's silence, even if the poll returned at once to write. After a long
command, it took its own work for a [stall of the broker](paused-broker-hides-wait.md).

**Fix.** It adds the time that the poll took.

**Test.** `test_long_command_is_not_taken_for_a_stall_of_the_broker` in `tests/blackbox/station/test_station_bridge_faults.py`.
