# An interrupted export looked complete over HTTP/1.0

**Found by** an independent test.

**How it showed.** Behind the shipped nginx, curl got 1,400 of 6,000 readings and exited with 0 when the station stopped.

**Cause.** Only `close_socket()` asked for a reset. At the end of the process the kernel sent a FIN.

**Fix.** The linger option is set from the start of an unchunked stream until its last byte. The shipped nginx uses HTTP/1.1.

**Cost.** None.

**Test.** `test_end_of_the_station_resets_an_export_without_chunks`.
