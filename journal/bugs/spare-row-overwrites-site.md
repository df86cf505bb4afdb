# A spare's leftover row overwrote the site that it had taken over

**Found by** an independent test of the operator's tools.

**Symptom.** After `replace --spare`, the operator deleted the stolen device's row instead of the spare's. `provision` renamed the site and took it
out of its block, so `valve close --block` succeeded while that valve was open.

**Cause.** The row was refused only beside that of the replaced id. Otherwise only its spare flag was ignored.

**Fix.** A row that marks an installed replacement as a spare is refused if it changes the site's name, block or place.

**Test.** `test_row_of_an_installed_spare_does_not_overwrite_its_site` in `tests/blackbox/authority/test_authority_recovery.py`.
