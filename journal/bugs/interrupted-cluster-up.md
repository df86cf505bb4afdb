# An interrupted `cluster up` blocked its directory

**Found by** an independent test of the operator's tools. After a kill in the first 0.6 s, each later `up` said "is not empty and holds no mesh".

**Cause.** The staging directory stayed, and its name did not tell it from a user's.

**Fix.** It has a reserved prefix, and the next `up` removes it.

**Test.** `test_up_continues_after_a_kill_during_its_provisioning` in `tests/blackbox/harness/test_cluster_up.py`.
