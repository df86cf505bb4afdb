# A stop signal could hang `field_device.py` or leave its actuator on

**Found by** an independent test of the connectors: 3 of 1,600 stops during a change of position hung. A search for twins found the second race.

**Cause.** The signal handler logs, and could interrupt the main thread while that held the lock of `queue.Queue`. It could also run
between the buffered write of a 1 and its flush, which then followed the handler's 0.

**Fix.** The log uses the reentrant `queue.SimpleQueue`, and the actuator's write is unbuffered.

**Test.** `tests/blackbox/distribution/test_field_device.py`: `test_signal_at_any_line_of_an_open_turns_the_actuator_off` fails without either change.
