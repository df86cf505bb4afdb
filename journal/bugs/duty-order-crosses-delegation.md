# A duty order that crosses a delegation is lost without an alarm

**Found by** an independent test on real processes. **Open.** The expected failure is `test_lockout_shows_a_duty_order_that_has_crossed_a_delegation`.

During a partition, `submit` confirmed a duty order on one side. On the other, the root renewed the duty key with `delegate --orders`, from a pump that lacked that order.
After the heal, the thief had the current key, and its pump stored its readings.

| The duty order's side had | `lockout` without an id | Alarms |
| --- | --- | --- |
| A pump | "Unknown" at that pump, and "Up to date. None is revoked" at the other | None |
| Only controllers | "Up to date. None is revoked" at both | None |

`lockout ID` never says "Yes" there, and `fieldmesh revoke` with the root key repairs it. A cancellation has the same effect as a renewal. So has a closed key, for the ids that
`orders.json` lacks.

**Cause.** A higher serial replaces the duty state, so both sides reach one digest. The nodes that have applied the order keep refusing its ids, but report them only on their own sockets.
They cannot pass the order on, because it looks like one that the key's thief has signed after the cancellation.

**Fix left to try.** A controller's confirmation and a pump's summary carry their `unproven` ids. Any such id makes `lockout` answer "Unknown" at every pump, and raises an alarm, until the root has
revoked it. A report should include the signed order, or one stolen controller could block every answer.
