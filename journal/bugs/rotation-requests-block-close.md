# 32 requests for the rotation's progress made closes fail

**Found by** an independent test of the connectors. While another pump was silent, closes got `not_connected`.

**Cause.** Each request waited 7 s for that pump and held two of the node's 64 connections. The station's 48 threads
allow for one each.

**Fix.** The request uses one connection.

**Test.** `test_waiting_rotation_requests_leave_a_connection_for_a_close` in `tests/blackbox/cli/test_group_coverage.py`.
