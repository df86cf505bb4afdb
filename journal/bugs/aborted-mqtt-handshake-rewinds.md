# An aborted MQTT handshake made the bridge rewind as after a broker crash

**Found by** an independent test of the clients. With one aborted attempt between any two connections of 6 s, the bridge made
25,000 publications of the same 1,814 of 4,400 readings. The broker never crashed.

**Cause.** The only evidence that the broker had lost nothing was the retained will of the previous connection. An attempt
replaces that will before it can read it.

**Fix.** The bridge also publishes its acknowledged position as the retained message `fieldmesh/PUMP/checkpoint`. Mosquitto writes
its whole state at once, so a state with a checkpoint has everything before it. If the retained will is another connection's, the
bridge rewinds only to that checkpoint. Without a will, or with a checkpoint of another boot of the node, it repeats 90 s as before.

**Rejected.**

- Accepting the will of an own attempt, even after a check on a connection without a will: the broker may have crashed just before
  that attempt.
- A checkpoint under `event/`, which the installed access lists allow: subscribers would take it for an event.
- A persistent session that queues the wills: it would also queue commands, or need a second client id and connection.

**Cost.** Up to 10 small publications a second while readings flow. An installed access list needs one more line. Without it the
bridge works as before, with this bug.

**Tests.** `tests/blackbox/station/test_station_bridge_resume.py` and `tests/station/publish_progress_test.cpp`.
