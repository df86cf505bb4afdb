# The audit accepted an unknown open without a cause

**Found by** an independent test of the fix that proves each position, with handwritten histories.

**Cause.** `may_be_unconfirmed()` took any kill or pause before the read, with any later restart. `ValveFaultTest` accepted `applied` for an unconfirmed open without a look at the valve.

**Fix.** The stop must end in a restart, the inbox must show the open within 10 s of that, and no sample may show it running. `ValveFaultTest` requires an open valve in the step that stored it.

**Failed attempt.** Requiring `unknown` for each open that the inbox shows as unconfirmed failed seeds of `ValveFaultTest` in which the valve was open in that step.

**Tests.** The cases with `UNKNOWN` in `tests/blackbox/harness/test_promise_check.py`.
