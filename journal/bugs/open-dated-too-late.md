# An open that was dated too late ran after a later close

**Found by** an independent test of the connectors.

| Symptom | Cause |
| --- | --- |
| An open of `fieldmesh valve` outlived the daemon's restart, its expiry and a close | Each connection attempt dated it anew |
| After a stall of the daemon of 0.9 s, an open ran after a later HTTP close | A wait below 1 s counted as its lower bound |
| An HTTP open behind 256 other connections ran after a close that arrived 2 s later | The order of a channel was trusted against the dates |

**Fix.** A client states both bounds of each command's wait, and the daemon alone chooses between them. Disjoint bounds
override a channel's order. The command line dates a command at its own start. The greeting states when the connection was
accepted, so on one host a stall of the daemon or the client does not widen the bounds.

**Rejected.** The upper bound alone would refuse an open after a confirmed close whenever the client is slow to read the greeting.
Holding HTTP commands until the listen backlog is empty would let a flood of connections delay a close.

**Cost.** An open or a cancel that is issued before the process `fieldmeshd` exists is refused, where it used to wait for up to a
second. At first one that directly followed the daemon's start was too, which a further test found.
An open that follows another client's close by less than a forwarded socket's latency, or over HTTP by less than 20 ms and
then waits for 0.1 s, can be refused.

**Test.** The `test_cli_open_*` tests in `tests/blackbox/station/test_delayed_commands.py`, and the `test_open_in_*` tests in
`tests/blackbox/station/test_station_http_delays.py`.
