# A pump disk that failed reads stopped `close --all` and every close through the station

**Found by** an independent test of the operator's tools, which shut down the pump's file system.

**Cause.** The list of controllers read the queued commands from the database, and the station read its token file for each
request. Either error ended the request.

**Fix.** The list then has the controllers that the daemon knows. The station keeps the last token while its file is
unreadable, unless it is known to be deleted or changed.

**Test.** `test_close_of_all_valves_needs_no_readable_queue` in `tests/blackbox/daemon/test_damaged_database.py`, and
`test_unreadable_token_file_keeps_its_token_and_a_changed_one_does_not` in `tests/blackbox/station/test_station_http.py`.
