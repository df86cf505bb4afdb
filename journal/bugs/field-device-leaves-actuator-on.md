# The example client left the actuator on

**Found by** an independent test of the valves and node clients.

**Symptom.** The actuator stayed on after the daemon was killed during a blocking read of the sensor, and after SIGQUIT.

**Cause.** One loop read the devices and drove the valve, and only three signals were handled.

**Fix.** The sensor, the battery and the log each have a thread, so the loop blocks only on the socket, with its timeout.
The signals that end or suspend a program on request turn the actuator off in their handler, and end it.

**Test.** `tests/blackbox/distribution/test_field_device.py`.
