# `state/conn` stayed `online` after a power loss

**Found by** an independent test of the connectors. The broker and the station returned without the daemon, and
subscribers read `online`.

**Cause.** The broker restores the retained message but not the will, and the bridge needed the daemon before it
connected.

**Fix.** The bridge takes the pump's id from node.json, connects, and publishes `offline` while it waits for the daemon.

**Rejected, and limits.** If the station does not return either, nothing corrects the retained message.

**Cost.** None.

**Test.** `tests/blackbox/station/test_station_bridge_faults.py`.
