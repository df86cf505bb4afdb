# "All reachable" called running devices silent

- **Found by:** an independent test, in six ways.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Right after a heal | The pump's own late time stood for the order's, and nothing waited for the others. | Every confirmed pump must agree, as of the first one's order. Excusing a pump or a region waits two challenge timeouts. |
| After a question just before the order, or a restart | A pump was silent from the *start* of its unanswered challenge. | It must have missed the whole roll call at the order. |
| After a step of a clock, in either direction | Monotonic times were converted with the present wall clock. | The snapshot and the order's age are monotonic. |
| After the theft of a standby or a temporary pump | Its table was dropped, and an older entry of the owner won. | It becomes the reporter of what it heard last, and silence needs every source to agree. |
| After a wait for witnesses, or a pause | Contacts were dropped, and the pump still counted as listening. | A discarded segment is a contact. A pause or a long wait restarts the listening time. |
| A later order excused what an earlier theft had cut off | Only the latest state had a time. | A named question is judged at the order that revoked its devices. |
| A pump out of service was excused while it answered with another state | The excuse depended on the reason. | Only a pump that is not in contact is excused. |

- **Cost:** see the [design](../lockout-proof.md).
- **Test:** `RandomLockoutHeavyTest`, `LockoutHistoryTest`, `PumpOutOfServiceIsWaitedForWhileItIsInContact`.
