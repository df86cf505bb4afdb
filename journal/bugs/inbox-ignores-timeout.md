# `fieldmesh inbox` ignored `--timeout`

**Found by** an independent test of the valves and node clients.

**Symptom.** With the daemon paused during a listing, the command was still running after 20 s at `--timeout 2`.

**Cause.** It disabled the timeout, because a listing's length has no bound.

**Fix.** Without `--follow`, the timeout starts again after each printed message, so a slow pipe does not count.

**Test.** `test_listing_times_out_if_the_daemon_is_paused` in `tests/blackbox/daemon/test_inbox_resume.py`.
