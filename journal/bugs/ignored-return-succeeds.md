# `submit` succeeded for a return that the nodes ignored

**Found by** an independent test of the operator's tools, as a twin of [outdated moves](outdated-authority-moves.md).

**Symptom.** A copied authority's `move --back` had a lower version than the table in force. `submit` exited with 0,
and the loan stayed.

**Cause.** An older table counted as repeated if the current one included it, and a return always gives a subset.

**Fix.** It is not repeated if the current table has an entry that the order's own history may have ended. Orders of
0.2.0 have no history, and are judged as before.

**Tests.** `test_ignored_return_is_not_reported_as_applied` in `tests/blackbox/authority/test_authority_recovery.py`.
