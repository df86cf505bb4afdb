# The console said "Nothing was stored" of an order whose revocation was in force

**Found by** an independent test of the console, with a cumulative order from an outdated authority.

**Cause.** The console took the new error `moves_superseded` for a refusal.

**Fix.** It says "Partly applied", with the pump's explanation.

**Test.** `tests/blackbox/console/test_console_orders.py`.
