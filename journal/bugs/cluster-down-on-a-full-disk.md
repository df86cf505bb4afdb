# `cluster down` left the nodes running on a full disk

**Found by** an independent test of the operator's tools.

**Cause.** `down` and `stop` reach the supervisor through a new `cluster.json`, which could not be written.

**Fix.** That file has a preallocated spare, as `node.json` has.

**Cost.** One more file in the mesh's directory.

**Test.** `test_down_stops_the_mesh_on_a_full_disk` in `tests/blackbox/harness/test_cluster_up.py`.
