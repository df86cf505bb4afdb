# A close was dropped as a duplicate of a block's command

**Found by** an independent test of the clients and connectors.

**Symptom.** After a block's close with the id `night` and an open, a close of valve 2 with the new id `night/2` was
answered as a duplicate, and the valve stayed open.

**Cause.** A member's id was the group's, a slash and the controller, which clients also write.

**Fix.** The separator is the control character U+001F, and is documented.

**Second attempt.** A further test found that a block's open from before the upgrade then ran twice when it was repeated
after it. The migration now gives those ids an alias (`RecognizesTheRetryOfAGroupMember` in `tests/pump_store/migration_test.cpp`).

**Test.** `test_single_id_never_equals_that_of_a_group_member` in `tests/blackbox/cli/test_group_coverage.py`.
