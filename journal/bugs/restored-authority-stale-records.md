# A restored authority revoked the wrong device

**Found by** an independent test of interrupted operator commands.

**Symptom.** A controller was replaced after the last backup, which does not change the epoch if the old
id was already revoked. After the documented restore, `revoke "Long Acre"` named the old id. The stolen
replacement got the new key, and `lockout` said "Yes".

**Cause.** The documented check compared epochs, but provisioning and some replacements change none.
Nothing marked the restored records as possibly outdated.

**Fix.** Backups and restored authorities carry `restored`. Until `authority recover` has merged the farm's
`sites.json` and a node's signed orders, only `revoke` by id and `rotate` work. `sites.json` gained a revision
and a MAC, because a stolen pump's copy could otherwise have a key of the thief certified.

**Rejected.** Accepting the `sites.json` of the output directory by itself: it may come from the same backup,
or a later command may have used another directory, and neither can be detected. A warning in place of the
refusal: `--yes` and scripts pass it by.

**Cost.** One more step after every restore, also of a current backup. The authority file is version 3 and
the site list version 2. A directory that is copied instead of restored is detected only if it finds a newer `sites.json` where it
writes that file. Tying the authority to its inode, as a pump does, was rejected: it is kept on removable media, whose
inode numbers change.

**Tests.** `test_restored_authority_signs_only_what_needs_no_records` and
`test_recovery_refuses_untrustworthy_files` in `tests/blackbox/authority/test_authority_recovery.py`.
