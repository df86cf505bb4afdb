# At the limit of revoked ids, a duty key cannot be voided (open)

**Found by** the seeded test of the authority's commands. Seed 201600 still fails.

**Symptom.** A duty key revokes a controller, and the root then reaches 65,536 ids without it. `take-over`, and each other duty key command with `--orders`, is refused with "the limit is 65536".
A node refuses `--void`, because the root lacks the id. The controller stays revoked, and a plain `cancel-duty-key` works.

**Cause.** The ids of duty keys are outside the root's limit until it takes them over, and the authority does not know them before that.

| Option (none built) | Why not |
| --- | --- |
| Reserve the limit of each key that is not void | The root would refuse up to 150 of the promised 65,536 revocations, for ids that may not exist. A key that is issued near the limit would be refused too. |
| Let nodes hold more ids | It changes the capacity of the order log and the range of epochs, and nodes of 0.4.0 refuse such an order. |
| Void without the take-over | It readmits the device. |

**Test.** `CommandTest.DutyKeyCanBeVoidedAtTheLimitOfRevokedIds` is a strict expected failure.
