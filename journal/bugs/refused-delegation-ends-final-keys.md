# A refused cancellation ended all final keys

**Found by** a tester.

**Symptom.** A restored authority signed `cancel-duty-key`, `submit` refused it, and the operator signed again with `--orders`, as advised. No later order gave a final key, and the authority showed a key as closed that no node had closed.

**Cause.** The refused order stayed in the ledger. The farm's delegation of that serial was merged into it, which closes a key. Two twins: a refused `--void` stayed in the ledger after `recover`, and `take-over` after a refused `--void` signed for a state with that cancellation.

**Fix.** `DutyLedger::merge_node_ledger()` takes the node's delegation for each serial, and the node's void serial unless the authority is ahead. If it is ahead, its newest delegation is pending, and the next command repeats it. Dropping it instead would lose a cancellation in silence.

**Cost.** An outdated `--orders` file adds one redundant order. A key that the ledger already holds as closed stays so until `--void`, because a list omits the evidence that closes one.

**Tests.** `CommandTest.DelegationOfTheFarmReplacesARefusedCancellation` and `TakeOverRepeatsARefusedCancellation`. `RandomCommandHeavyTest` now applies the daemon's refusals, and signs such orders.
