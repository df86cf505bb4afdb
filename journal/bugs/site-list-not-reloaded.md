# A site list that failed to load once was never loaded

**Found by** an independent stress test. After a burst of connections at the descriptor limit, a block's close missed a
valve that the new list had added.

**Cause.** The cache recorded the file's version whether or not it could read it.

**Fix.** A failed load is retried, after ten times its own duration. The server also limits its connections to 256.

**Cost.** An invalid list takes up to a tenth of one thread.

**Test.** `tests/blackbox/station/test_station_site_list.py`.
