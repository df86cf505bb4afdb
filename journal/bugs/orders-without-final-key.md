# No final key followed a take-over, a withdrawal or the only pump's replacement

**Found by** an independent test.

**Symptom.** `key_final` stayed false. After the take-over, `submit` named replicas that lacked the order.

**Cause.** A take-over of ids that the root had revoked changed no state, so nobody relayed it, and replicas were compared by their state alone. A withdrawal kept the version of a table that no node had. The seals were for the pumps before the replacement.

**Fix.** Such a take-over raises the rotation count. Nodes relay an order that only names the final key, and a status says whether its sender has it, which `submit` requires. The next order repeats a withdrawn table, and the rest of a withdrawn order. `replace` seals for the new pump.

**Cost.** One flag of the status. An earlier file does not record a withdrawal, so one with fewer previous tables than expected repeats its table once.

**Tests.** `OrderWithoutRevocationTest`, `CommandTest` and `test_authority_of_0_4_0_repeats_a_withdrawn_table_once`.
