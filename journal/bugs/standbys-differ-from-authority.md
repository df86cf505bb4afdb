# Controllers used other standbys than the authority showed

**Found by** an independent test.

**Symptom.** After `replace` of a pump, an excluded standby read readings and closed a valve, or failover was off. `submit` succeeded for a `standby --none` that the nodes ignored.

**Cause.** Nodes look up standbys by id, and the authority did by site. It also dropped the entry of a revoked pump whose controllers still used it. `submit` compared only the moves.

**Fix.** A table with standbys lists every pump that has or can get controllers, under its present id. `fieldmesh standby` runs the node's lookup, and names the controllers that differ. `submit` fails if an order's change of standbys is overridden.

**Cost.** 6 bytes in an order of `standby`.

**Tests.** `CommandTest`, `test_overridden_standbys_are_never_reported_as_applied` and `test_authority_of_0_4_0_passes_the_standbys_of_a_replaced_pump_on`.
