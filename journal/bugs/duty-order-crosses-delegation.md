# A duty order that crosses a delegation was lost without an alarm

**Found by** an independent test on real processes.

During a partition, `submit` confirmed a duty order on one side. On the other, the root renewed the duty key with `delegate --orders`, from a pump that lacked that order.
After the heal, the thief had the current key, and its pump stored its readings.

| The duty order's side had | `lockout` without an id | Alarms |
| --- | --- | --- |
| A pump | "Unknown" at that pump, and "Up to date. None is revoked" at the other | None |
| Only controllers | "Up to date. None is revoked" at both | None |

A cancellation had the same effect as a renewal. So had a closed key, for the ids that `orders.json` lacked.

**Cause.** A higher serial replaced the duty state, so both sides reached one digest. The nodes that had applied the order kept refusing its ids, but reported them only on their own sockets.

**Fix.** The ids of a [retired key](../duty-key.md#orders-that-cross-a-cancellation) stay in the state, and neighbours pass its orders on, until the root declares it void. A closed key makes every pump
answer "Unknown" and raise `revocations_unproven` until then.

**Tests.** `test_duty_order_that_has_crossed_a_delegation_locks_out_the_thief`, `test_two_sets_of_one_key_merge_and_the_answer_waits_for_the_root`, the same crossing on the ARM image and on the simulated radio,
`DutyMergeTest`, and the property `completeness` of `spec/duty_key.pml`.
