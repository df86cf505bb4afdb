# field_device.py exited with the actuator on if its first write failed

**Found by** an independent test of the connectors. The example was killed with the actuator on and restarted during a
write error of 2 s. It ended with a traceback, and the actuator of a closed valve stayed on.

**Cause.** [The earlier fix](actuator-write-error-ends-field-device.md) missed the write at the start.

**Fix.** That write is also repeated until it succeeds. A test of the fix found that a wrong path then made the program ignore
every signal, so it installs its handlers after that write.

**Test.** `tests/blackbox/distribution/test_field_device.py`: `test_first_write_is_repeated_after_a_write_error`.
