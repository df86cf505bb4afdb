# Slow HTTP clients hung the station

**Found by** an independent stress test. 64 clients that each sent a byte every 3 s kept a close from being answered.

**Cause.** Each connection held one of 64 threads from its first byte to its last.

**Fix.** `ConnectionLoop` receives whole requests and sends responses without a thread, and evicts the longest-waiting
client beyond 256 connections. Commands have their own thread.

**Rejected, and limits.** A deadline alone lets clients reconnect and take the threads again.

**Cost.** Up to 128 MiB of unsent responses.

**Test.** `tests/blackbox/station/test_station_http_delays.py`.

**Resolved** again by [the present front end](../http-front-end.md), which replaces `ConnectionLoop`.
