# Recovery took outdated records

**Found by** an independent test of [`authority recover`](authority-recovery-guesses.md).

**Symptoms.**

1. A pump's copy of `sites.json` from before a replacement was accepted, so `revoke SITE` named the replaced id again.
2. A list of 0.2.0 that was older than the backup undid renamings and changes of pump.
3. A pump replacement that was withdrawn after the backup kept its revocation and its move.

**Cause.** Only the backup was compared with the list, only by its devices, and the ledger never lost an entry.

**Fix.** `fieldmesh orders` lists the ids that the pumps have heard, and each must be recorded or revoked. A list
without a revision must add a device, a replacement or a change of site, or else equal the backup. The ledger repeats
each withdrawal that the list shows.

**What remains.** A device that was provisioned after both files, and that no pump has heard, leaves no trace to check.
A replacement by a spare has [its own entry](recovery-misses-installed-spare.md).

**Tests.** `test_recovery_repeats_the_withdrawal_of_a_replacement` and the two after it in
`tests/blackbox/authority/test_authority_recovery.py`.
