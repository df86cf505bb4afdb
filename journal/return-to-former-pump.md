# A return sent a reassigned controller to its former pump

**Found by** an independent test of the operator's tools.

**Symptom.** The roster gave a controller another pump, and the operator moved it by an order. After the former pump
was revoked, a loan and `move --back` returned the controller to the revoked pump. Its readings stayed queued.

**Cause.** The authority assumed that the newest identity was installed.

**Fix.** Each site keeps its former pumps. A return moves the controller to the roster's pump if an earlier
identity would lead elsewhere from a loan, or to a revoked pump.

**Cost.** That entry stays in the table. 0.2.0 kept no former pumps, so changes that it made are not covered.

**Tests.** `test_return_reaches_the_roster_pump_with_either_identity` in `tests/blackbox/test_authority_recovery.py`.
