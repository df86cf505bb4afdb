# Spares got the wrong pump, or blocked a lockout

**Found by** an independent test of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A spare that was installed through the roster kept the roster's first pump, 5 km away | The placeholder was treated like the pump of an installed controller | Clearing `spare` with a new position selects the nearest pump, and reports the change |
| After `replace` of a spare, lockout waited for the new one for ever, and `replace --spare` refused it | Any site with a replaced id counted as installed | A site that was a spare stays one; the revoked predecessor keeps the record when it is installed |

**Tests.** `test_installed_spare_gets_the_nearest_pump` and `test_replacement_of_a_spare_is_a_spare` in
`tests/blackbox/authority/test_authority_repetition.py`.
