# A large MQTT response ended the connection

**Found by** an independent test of the connectors. At 192 kbit/s, the megabyte that answers a close of 3,333 valves never arrived.

**Cause.** The library's ping waited behind it for longer than the keepalive interval.

**Fix.** The keepalive is suspended for as long as the publication would take at 32 kbit/s, or until it is acknowledged.

A test of the fix found that each retry then queued another copy, which held up readings for minutes. A large response now replaces a waiting one to the same id.

**Cost.** A link that dies during that transfer is noticed up to four minutes later. Commands wait while the response has been in transit for over 15 s.

**Tests.** `test_response_that_outlasts_the_keepalive_arrives` and `test_retries_do_not_queue_copies_of_a_large_response` in
`tests/blackbox/station/test_station_bridge_faults.py`.
