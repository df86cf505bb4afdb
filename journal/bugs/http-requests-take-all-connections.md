# HTTP requests could take all of the node's connections

**Found by** a tester, who read the code.

**How it showed.** With 64 connections held, the node refuses the connection of a close. Nobody has filled the lanes with real requests.

**Cause.** The lanes have 65 threads, each of which can hold a connection, and the node served 64.

**Fix.** The node serves 128. A `static_assert` keeps 48 of them beyond the lanes.

**Cost.** None measured.

**Test.** `test_close_gets_a_connection_while_every_thread_of_the_station_holds_one`.
