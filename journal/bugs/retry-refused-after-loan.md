# A retry was refused after the end of a loan

**Found by** an independent test of the connectors. The borrower answered `unknown_controller` for a message that it had delivered.

**Cause.** The station and the command line checked the controller's pump before the daemon saw the request's id.

**Fix.** Before they refuse, they ask the daemon whether it has stored that id.

**Test.** `test_retry_after_the_end_of_an_assignment_returns_the_stored_command` in `tests/blackbox/station/test_station_moves.py`.
