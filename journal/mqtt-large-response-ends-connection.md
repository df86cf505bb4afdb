# A large MQTT response ended the connection

**Found by** an independent test of the connectors. At 192 kbit/s, the megabyte that answers a close of 3,333 valves never arrived.

**Cause.** The library's ping waited behind it for longer than the keepalive interval.

**Fix.** The keepalive is suspended for as long as the publication would take at 32 kbit/s, or until it is acknowledged.

**Cost.** A link that dies during that transfer is noticed up to four minutes later. Commands wait while the response has been in transit for over 15 s.

**Test.** `test_response_that_outlasts_the_keepalive_arrives` in `tests/blackbox/test_station_bridge_faults.py`.
