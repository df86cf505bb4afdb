# `cluster up` counted a stopped node as running

**Found by** a tester.

**Symptom.** After `cluster stop 3`, `down` and `up`, it printed "A mesh of 6 nodes is running".

**Cause.** A stop outlasts `down`, but the message counted every configured node.

**Fix.** It counts the running nodes and names the others. `--json` has `running` for each.

**Cost.** None.

**Tests.** `test_up_counts_no_stopped_node_as_running`.
