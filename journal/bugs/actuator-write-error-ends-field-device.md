# `field_device.py` exited with the actuator on

**Found by** an independent test of the [previous fix](field-device-leaves-actuator-on.md). The actuator could not be
written for 2 s while a close arrived.

**Cause.** The write that turns it off after an error failed too, and that exception ended the program.

**Fix.** That write is repeated until it succeeds, also after a stop signal.

**Cost.** While the actuator fails, no reading is sent and only SIGKILL ends the program.

**Test.** `test_close_is_repeated_after_a_write_error` in `tests/blackbox/distribution/test_field_device.py`.
