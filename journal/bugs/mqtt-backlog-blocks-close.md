# A backlog on a narrow link blocked MQTT commands

**Found by** an independent test of the connectors. At 96 kbit/s or less, a close did not run while 4,000 readings drained.

**Cause.** A command runs only if the broker has answered a request of the last 15 s. The 250 publications in flight kept every answer older.

**Fix.** The bridge limits its unacknowledged bytes to what adds about a second to the round trip.

**Rejected.** Counting any recent packet as an answer. After a stalled link, that would run commands of a connection that the broker has declared `offline`.

**Regression.** A test of the fix found that the rate fell to 2.5 readings a second once the link's own round trip rose by over a second,
because the lowest one counted for ever. Each request that is sent behind little data now measures it again.

**Cost.** A new connection takes four round trips to reach its full rate.

**Tests.** `test_close_runs_while_a_backlog_fills_a_narrow_link` and `test_bridge_recovers_its_rate_after_the_round_trip_rises` in
`tests/blackbox/station/test_station_bridge_faults.py`.
