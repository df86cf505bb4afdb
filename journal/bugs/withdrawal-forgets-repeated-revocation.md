# A withdrawal forgot a revocation that another order repeated

**Found by** an independent test of the operator's tools, as a twin of [an earlier bug](withdrawal-forgets-earlier-revocation.md).

**Symptom.** A mistyped `replace` was withdrawn after a submitted `rotate --cumulative` had listed its id. The authority and
`sites.json` dropped the id, so an empty pump with that list served the thief.

**Cause.** Only the ids that `revoke` selected counted as listed by another order.

**Fix.** Every id that any order lists counts: cumulative orders, compactions, moves and other replacements.

**Tests.** `test_withdrawal_keeps_a_revocation_that_another_order_repeats` in `tests/blackbox/authority/test_authority_recovery.py`.
