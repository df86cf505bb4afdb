# A CSV export was aborted for a slow client

**Found by** an independent test of the clients. A client that read `readings.csv` without a pause at up to 16 kB/s got a
truncated response after about 4 MB, also on each repeat.

**Cause.** A streaming write failed if `poll` did not report `POLLOUT` within 60 s. Linux reports it only once a third of the
send buffer, which grows to 4 MB, is free.

**Fix.** The write tries `send` each second, and fails only if the socket has taken nothing for 60 s, as for other responses.

**Test.** `test_export_times_out_only_for_a_client_that_reads_nothing` in `tests/blackbox/station/test_station_http_delays.py`.
