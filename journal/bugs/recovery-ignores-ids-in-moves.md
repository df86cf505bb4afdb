# A recovery accepted a site list without the ids of the moves

**Found by** an independent test of the operator's tools.

**Symptom.** A pump was replaced, the order was submitted, and the authority was lost before the successor ran or `sites.json` was copied.
`recover` succeeded, and the successor's id and key could be issued again.

**Cause.** It compared the site list only with the ids that a pump had heard.

**Fix.** It also requires a record or a revocation for each id in the table of moves.

**Test.** `test_recovery_refuses_a_site_list_without_the_ids_of_the_moves` in `tests/blackbox/authority/test_authority_recovery.py`.
