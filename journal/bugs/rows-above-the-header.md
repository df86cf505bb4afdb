# Devices above a table's header were dropped

**Found by** an independent test of the operator's tools, with a sheet that was sorted together with its header.

**Symptom.** `revoke --file` revoked 1 of 3 devices and `provision` issued 2 of 4, both with exit code 0.

**Cause.** Every row above the header counted as a title.

**Fix.** Such a row is an error if it has a role, an id or a known site name in that column.

**Test.** `test_device_above_the_header_is_refused` in `tests/blackbox/authority/test_authority_repetition.py`.
