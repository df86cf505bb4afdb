# `move --back` left a replacement on loan

**Found by** an independent test of [the repeatable return](authority-input-checks.md), which caused it.

**Symptom.** `move --file LIST --back` exited with 0, but a controller that had replaced a listed one stayed moved.

**Cause.** The replaced id was in the previous table, so its return counted as a repetition.

**Fix.** A return refuses a replaced id and names its successor, as a move does.

**Test.** `test_return_of_a_replaced_id_is_refused` in `tests/blackbox/authority/test_authority_repetition.py`.
