# A revoked controller kept its valve open if its own epoch was not lower

**Found by** reading the code, and confirmed with production nodes on the test mesh.

**Cause.** A revoked controller suspects its exclusion only from beacons of a later epoch. If it had taken as many orders in a partition as the other side, it heard none.

**Fix.** Beacons under another key count too, once they have advertised a route to its pump for 30 s while the controller had none.
Counting them at once would close valves beside each neighbour that is a few seconds behind.

**Cost.** As with a later epoch, forged beacons can close the valve of a controller that is cut off.

**Test.** `tests/core/valve/valve_exclusion_test.cpp`.
