# Retired duty keys can leave no room for a revocation (open)

**Found by** the seeded test of the authority's commands.

**Symptom.** With five retired keys of 25 ids, the eighth order of 8,192 ids is refused. Ids that pack worse reach that point at about 47,000.

**Cause.** A node's log has 84,000 bytes, and 65,536 ids can take 78,000. Each retired key reserves up to 3,500 for orders that the authority cannot know.

| Attempt | Result |
| --- | --- |
| Sign without that reserve | A node that holds the 150 orders of six retired keys refuses one of 15 orders of 4,097 ids, and then lacks an order, so it holds no key. That turns a refusal at the authority into an outage. With 8 orders of 8,192 ids the node had room, so the reserve is not always needed. |
| Void the keys within the revocation (not built) | It would readmit a device whose duty order is still cut off. Only `lockout` can rule that out, and the authority is offline. |

The refusal stays. It names `cancel-duty-key --void`, which frees the reserve.

**Tests.** `test_revocation_fits_beside_retired_duty_keys` is a strict expected failure. `RetiredKeyCapacityTest` has the first attempt.
