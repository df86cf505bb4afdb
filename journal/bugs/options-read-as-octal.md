# A number with a leading zero was read as octal

**Found by** an independent test of the operator's tools.

**Symptom.** `lockout 013` answered about device 11, whereas `revoke 013` names 13. Among the twins,
`--retain-days 030` deleted after 24 days.

**Cause.** CLI11 converts integers with base 0.

**Fix.** Every integer option strips leading zeros first. The undocumented hexadecimal form is now refused.

**Tests.** `test_number_with_a_leading_zero_is_decimal` in `tests/blackbox/cli/test_lockout_arguments.py`.
