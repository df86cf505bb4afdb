# Withdrawing a replacement forgot the thief's revocation

**Found by** an independent test of the operator's tools, in [the fix for a mistaken `replace`](mistaken-replacement.md).

**Symptom.** A stolen device was revoked, and then replaced with a mistyped id. After `withdraw`, cumulative orders and
the site list omitted the thief, and a pump with an empty disk stored its reading.

**Cause.** `withdraw` undid the replacement and the revocation, whichever order had signed the latter.

**Fix.** The authority records the ids that only a replacement has revoked. Any other stays revoked, also when its origin is
unknown, as in a file of 0.2.0.

**Cost.** If neither order was submitted, `withdraw` has to run twice.

**Test.** `test_withdrawn_replacement_keeps_a_separate_revocation` in `tests/blackbox/authority/test_authority_repetition.py`.
