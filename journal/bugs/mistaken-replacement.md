# A mistaken `replace` could not be withdrawn

**Found by** an independent test of the operator's tools.

**Symptom.** `authority withdraw` refused the old id although the order had never been submitted, so the order of
the next `move` revoked a working pump.

**Cause.** `withdraw` could not undo the change of the site or of the table.

**Fix.** The ledger keeps the previous table. `withdraw` restores it and the site, and makes the new id a spare, so
that id is still never reused. It is refused if a later table builds on the replacement, or if 0.2.0 signed it and so kept no previous table. The error named only
the first reason until an independent test of the operator's tools met the second.

The same test led to two more refusals: `move --back` to a revoked pump, and a table with both an `ID` and
a `Device ID` column. The operations guide also said to skip a replacement's order if the old device was already
revoked, which lost the site's move; it now says to submit it.

**Tests.** `test_unsubmitted_replacement_can_be_withdrawn` and the three after it in
`tests/blackbox/authority/test_authority_repetition.py`.
