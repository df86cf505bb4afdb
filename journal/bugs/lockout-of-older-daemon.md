# `lockout` printed a JSON exception for a daemon of 0.2.0

**Found by** an independent test of the lockout fixes.

**Symptom and cause.** Between an upgrade and the daemon's restart, the reply to `summaries` lacks fields that the
client reads.

**Fix.** The client says that the daemon must be restarted.

**Tests.** `test_lockout_names_an_older_daemon` in `tests/blackbox/cli/test_lockout_arguments.py`.
