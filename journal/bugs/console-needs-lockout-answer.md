# The console showed no controller while `/lockout` failed

**Found by** an independent test of the clients, from reading the code. With a damaged `heard_devices` table, the console never
loaded its list, so no valve could be selected and closed there.

**Cause.** A poll rendered nothing unless both the table and the lockout answer arrived.

**Fix.** If only the lockout request fails, the verdict is "Unknown" with the error, and the rest of the page is current.

**Test.** `test_console_closes_a_valve_without_a_lockout_answer` in `tests/blackbox/station/test_station_partial_faults.py`.
