# The station dropped the id of a cancel

**Found by** an independent test of the connectors. A retried cancel withdrew a later close, over HTTP and MQTT.

**Cause.** The daemon took no request id for a cancel, so the station left it out.

**Fix.** The daemon stores it, and the station passes it on.

**Cost.** A cancel's id can no longer be reused for another command.

**Test.** `tests/blackbox/station/test_station_bridge_faults.py`.
