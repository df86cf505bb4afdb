# Recovering an authority from the spreadsheet guessed

**Found by** an independent test of interrupted operator commands.

**Symptom.** The documented recovery ran `provision` and repeated later commands. It issued an id and its
private key twice, gave a device that had its own key a derived one, changed a controller's pump to the
nearest, dated a change of site at the recovery, and could not repeat the replacement of a device that was
added after the backup.

**Cause.** The spreadsheet holds neither keys, nor the pumps that were chosen, nor history.

**Fix.** `authority recover` takes the records from `sites.json`, which now also holds the retired keys, and
revocations, moves and the rotation count from the signed orders that `fieldmesh orders` prints. Nothing is
repeated by hand. See [the refusal that precedes it](restored-authority-stale-records.md).

**Changed set-up.** The finder's scripts for the device's key and for the repeated replacement require
`provision` or `replace` to succeed with a new id straight after the restore. That is the guess that causes the
symptoms, so it is now refused. With `authority recover` added after the restore, both pass, as an independent test confirmed.

**Test.** `test_recovery_gives_back_devices_keys_pumps_and_orders` in
`tests/blackbox/authority/test_authority_recovery.py`.
