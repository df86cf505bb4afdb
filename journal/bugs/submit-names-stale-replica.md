# A repeated submit named a neighbour without the order

**Found by** an independent test of revocation. A neighbour confirmed an order and then lost its disk. A second
`submit` succeeded and named it, although the first node held the only copy.

**Cause.** `ReplicaTracker` kept its confirmations until the next change of state, and a repeated order changes nothing.

**Fix.** Every hand-over clears them, so the node queries its neighbours again.

**Cost.** A repeated `submit` takes a status exchange, or 3 s with one neighbour. With a `timeout_s` of 0, `stored_by` is always empty.

**Test.** `tests/blackbox/cli/test_submit_replicas.py`.
