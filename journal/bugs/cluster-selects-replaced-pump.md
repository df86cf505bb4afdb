# `cluster station` served a pump that had been replaced

**Found by** an independent test of the operator's tools. The commands that `cluster up` suggests also named it.

**Cause.** Both took the first device of the mesh, which keeps replaced ones.

**Fix.** Both skip the ids that the site list names as replaced.

**Cost.** None.

**Test.** `test_defaults_select_the_successor_of_a_pump` in `tests/blackbox/harness/test_cluster_up.py`.
