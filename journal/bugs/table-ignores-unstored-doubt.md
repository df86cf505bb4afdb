# The controller table showed a valve's stored position after a restart on a failing disk

**Found by** an independent test of the clients, from reading the code. `/controllers` said `closed` for a silent controller,
and `/controllers/ID/valve` said `unknown`.

**Cause.** A boot puts each valve in doubt, and the pump could not store that. The station reads the database, and allowed for an
unstored doubt only if the controller had another lockout state than the pump.

**Fix.** During a storage error, the table and the map ask the node for each valve whose stored position is not `unknown`.

**Rejected.** Showing every valve as `unknown` meanwhile would hide open valves for as long as a disk is low.

**Cost.** During a storage error, one request to the node for each such controller.

**Tests.** The first two of `tests/blackbox/station/test_station_partial_faults.py`.
