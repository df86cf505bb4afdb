# Any broker user can publish readings, and four minor faults

**Found by** an independent test.

**How it shows.**
- The shipped access list lets the user `reader` publish on `application/reader/...`, which the documented subscription receives.
- An `id` of 48,000 bytes gets 504 `connection_lost`, not 400.
- After a `gap`, a subscriber of the same boot does not get the revocations and the epoch again.
- Two daemons that start together can both open one serial device. An unplugged radio is first retried after 1 s, not 0.4 s.

**Cause.** The write patterns of `mosquitto.acl` apply to every user. `command_parser.cpp` passes `id` and `if_version` on unchecked. `event_log.cpp`
continues at the subscriber's sequence number. `radio_factory.cpp` releases the lock after its check, and a closed port keeps the heartbeat interval.

**Fix.**
- The access list has a `user` section for each pump. Mosquitto's patterns cannot tell a number from another name.
- The client library refuses any request that exceeds the socket's line with `bad_request`, whichever field is long.
- `EventReader` gives one `gap` with the sequence 0, and then every retained event.
- `SerialRadio` receives the port that the check has locked, and a closed port ends the heartbeat interval at once.

**Cost.** The operator adds four lines to the access list for each pump. An installed list stays as it is until it is replaced.

**Test.** `test_only_a_pump_can_publish_its_topics`, `test_oversized_field_is_a_bad_request`, `EventLogTest`,
`test_device_stays_locked_during_the_start` and `RadioClientTest`.
