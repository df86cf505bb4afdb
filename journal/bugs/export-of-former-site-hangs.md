# An export by site and time took minutes after a controller had moved

**Found by** an independent test of the clients, from reading the code. With 60,000 later readings of a controller that had left
the site, `export --site --from` had printed nothing after 90 s.

**Cause.** An export looks for its first and last reading with a limit of 1. `query_readings` used that limit as its page size,
so each reading of another site got its own query, and each query by time scans `inbox_minutes`. `readings?limit=1` did the same.

**Fix.** The page size doubles with each further query, up to 10,000.

**Test.** `test_export_of_a_former_site_skips_a_month_of_later_readings` in `tests/blackbox/station/test_station_data.py`.
