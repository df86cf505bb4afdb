# A valve report published no event

**Found by** an independent test of the connectors. After a lost database, the report of a valve's closing was stored
but not published.

**Cause.** The bridge dropped a report whose command it could not find.

**Fix.** It publishes what the report says, with null for the rest.

**Cost.** None.

**Test.** `tests/blackbox/station/test_station_bridge_faults.py`.
