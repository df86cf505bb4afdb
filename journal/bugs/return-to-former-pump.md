# A return sent a reassigned controller to its former pump

**Found by** an independent test of the operator's tools.

**Symptom.** The roster gave a controller another pump, and the operator moved it by an order. After the former pump
was revoked, a loan and `move --back` returned the controller to the revoked pump. Its readings stayed queued.

**Cause.** The authority assumed that the newest identity was installed.

**Fix.** Each site keeps its former pumps. A return moves such a controller to the roster's pump if it ends a loan,
or if a former pump is revoked.

**Failed attempt.** The first fix compared where the pumps resolved to, so it kept no move while the former pump was lent or
replaced. `provision` also still advised a new identity, which the kept move overrides. An independent test of the fix found both.

**Cost.** That entry stays in the table. 0.2.0 kept no former pumps, so changes that it made are not covered.

**Tests.** `test_return_reaches_the_roster_pump_with_either_identity` in `tests/blackbox/authority/test_authority_recovery.py`.
