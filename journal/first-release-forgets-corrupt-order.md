# A flash of 0.1.0 does not show what a corrupt order revoked

**Open.** Found by an independent test of the [fix for early restarts](early-restart-forgets-corrupt-order.md).

**Symptom.** A pump has the only copy of an order, which is corrupt at its upgrade from 0.1.0. After two rotations it
stops reporting `missing_orders`, and stores the thief's reading.

**Cause.** The key record of 0.1.0 has only the epoch and its digest, so any higher epoch reaches the floor.

**Not tried,** for lack of time. The node could wait until some subset of its orders produces the digest, but a cumulative
order with further ids never does, so it might stay without a key for good.

**Test.** `test_rotations_do_not_hide_a_corrupt_order_of_the_first_release` in `tests/blackbox/test_known_issues_revocation.py`.
