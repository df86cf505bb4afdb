# Two kinds of restored copy were not detected

**Found by** independent tests of the operator's tools and of the core.

**How it showed.** A pump started unquarantined, and stored a revoked controller's reading, from a copy made under 0.1.0, and from
any copy that `rsync` had put back in place.

**Cause.** The change time of the empty file `anchor` reveals a copy. Version 0.1.0 has no anchor, so the first start took the directory
for the original. And `rsync` skips a file that is equal on both sides.

**Fix.** In an original directory of 0.1.0, `node.json` was last changed at a boot, before the last contact in the database. In a copy it is
changed after it. Without that proof the directory counts as restored. The anchor now gets a new name at each start, stop and change of epoch,
and each minute, so a restore must create the old one again. A backup's manifest matches no anchor.

**Rejected.** Treating every directory of 0.1.0 as restored would quarantine each pump at its upgrade. Rewriting one anchor in place
would make a crash between that and the manifest look like a restore.

**Cost.** A pump that has heard no controller since its last start under 0.1.0 counts as restored at its upgrade. Each minute the pump writes two
small files. `test_released_data.py` works on a copy, so its 0.1.0 pump now needs `confirm_restore`.

**Left.** A copy of a running pump that is put back in place is not detected if the pump was killed within that minute, at the same epoch.
It then acts like [an image](pump-image-drops-close.md). A shorter interval would only narrow that window. No other fix was tried.

**Tests.** `UnanchoredDirectoryTest`, `test_restore_in_place_is_detected` and `test_released_data.py`. The expected failure is
`test_restore_in_place_is_detected[kill]`.

**Resolved.** [`fieldmesh-station restore`](../restore-command.md) marks the directory, whatever its source. A copy that is put back in any other way is an image, and [every start waits for witnesses](../safe-start.md) as an image must.
