# The lockout answer forgot a spare pump

**Found by** an independent test of [the fix for forgotten devices](lockout-forgets-heard-devices.md).

**Symptom.** One pump heard a spare pump while the other was off. After the first was revoked, the second said "Yes", although the
spare had the thief's key.

**Cause.** Tables list only controllers, and a pump was passed on only if its state differed.

**Fix.** A summary also names the pumps that its sender cannot reach.

**Cost.** One update to each pump when a route to another is lost for the first time after a start.

**Test.** `UnreachablePumpIsPassedOn` in `tests/pump/summary_exchange_test.cpp`.
