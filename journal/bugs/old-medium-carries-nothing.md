# Upgraded nodes delivered nothing over a medium of 0.2.0

**Found by** an independent test of the operator's tools, which followed the upgrade steps. The nodes showed routes, and no log named a cause.

**Cause.** The medium acknowledges frames in place of the radios, so it depends on the radio protocol. Its own protocol had kept its version, and
the upgrade steps omitted it.

**Fix.** The two protocols have the same version, which a static assertion enforces. The medium logs each datagram of another version as invalid.

**Cost.** None.

**Test.** `test_reports_its_address_and_a_summary` in `tests/blackbox/harness/test_medium.py` checks the version.
