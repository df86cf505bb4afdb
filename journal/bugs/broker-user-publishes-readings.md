# Any broker user can publish readings, and four minor faults

**Open.** No fix has been tried. The causes are from reading.

**Found by** an independent test.

**How it shows.**
- The shipped access list lets the user `reader` publish on `application/reader/...`, which the documented subscription receives.
- An `id` of 48,000 bytes gets 504 `connection_lost`, not 400.
- After a `gap`, a subscriber of the same boot does not get the revocations and the epoch again.
- Two daemons that start together can both open one serial device. An unplugged radio is first retried after 1 s, not 0.4 s.

**Cause.** The write patterns of `mosquitto.acl` apply to every user. `command_parser.cpp` passes `id` and `if_version` on unchecked. `event_log.cpp`
continues at the subscriber's sequence number. `radio_factory.cpp` releases the lock after its check, and a closed port keeps the heartbeat interval.

**Fix to try.** A `user` section for each pump. Check both lengths in the station. Restate every compacted event after a `gap`.

**Test.** The expected failures `test_reader_cannot_publish_a_reading` and `test_oversized_id_is_a_bad_request`.
