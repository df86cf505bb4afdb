# Recovery missed a replacement by a spare

**Found by** an independent test of the operator's tools.

**Symptom.** After `replace --spare`, `authority recover` accepted a site list from before it. `revoke SITE` then named the
replaced id, the stolen spare got the new key, and `lockout` said "Yes" about the replaced id.

**Cause.** [The check](recovery-from-outdated-files.md) took any record of a heard id as proof that the list was current,
and a spare has one.

**Fix.** `recover` refuses a list with a heard spare and a revoked device of that role without a replacement. That misses
a spare that no pump has heard, and a device that was moved from another site. So the authority also stores which devices
were revoked but not replaced at the recovery, and selects none of them by name.

**Cost.** Those sites are replaced by id. A spare that has run on a bench needs `--assume-current`.

**Tests.** `test_recovery_never_takes_a_site_name_for_a_device_that_a_spare_replaced` in
`tests/blackbox/authority/test_authority_recovery.py`.
