# `recover` repeated a site's withdrawals in the wrong order

**Found by** an independent test of the fix for two withdrawn pump replacements. The recovered table moved a withdrawn spare instead of the
lent controller, and the next move ended the loan.

**Cause.** If a site's later replacement had to wait for another site's, the recovery went on to the same site's earlier one, which undid no table.

**Fix.** A site's earlier replacements wait too.

**Test.** `test_recovery_withdraws_a_chain_of_replacements_newest_first` in `tests/blackbox/authority/test_authority_recovery.py`.
