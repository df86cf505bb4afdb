# A test of the descriptor limit timed out under load

**Found by** a run of `tests/blackbox/station/test_station_site_list.py` on a busy host, once.

**Cause**, from reading the code. The station prints its URL before its connection loop opens an eventfd. If the test counted the
descriptors in between, that eventfd took the only one that was left for the connection.

**Fix.** The test counts after a first response. Its limit and assertions are unchanged.
