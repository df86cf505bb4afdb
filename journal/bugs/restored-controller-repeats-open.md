# A restored controller ran an open again, or reported it as `expired`

**Found by** the seeded valve fault test, and an independent test of the core. A controller applied an open, the
acknowledgement was lost, and the controller came back with a copy of its directory from the same boot.

**Cause.** The copy had the same disk id and the next boot count, so the pump saw a restart.

**Fix.** The daemon derives a copy id from the inode and birth time of `flash.bin` and a stored seed.
It changes the seed if the flash is older than the last opening, or if a file that each opening rewrites has another change time than the recorded one.
The first fix never rewrote that file, and an independent test restored only the files that differed. The controller states the id with its disk, and
the pump withdraws the opens that may have arrived if it changes. A pump now seals no valve command in a session
until it has that statement, and asks for it: a report alone had confirmed the disk.

**Cost.** 4 bytes in each stream request. Two unsynced file writes for each opening; a power loss that takes them counts as a restore. `chown` on the directory counts as a restore.

**Images.** A block-level rollback to an image of the previous boot preserves all of these. Take two histories in which the pump transmits an open and hears nothing
until the controller's next boot. In one, the controller runs the open and is rolled back. In the other, it loses power just before the open arrives. The two disks
are equal bit for bit, and so is all that the pump has received. So one of three properties must go:

1. An open runs when it arrives, without a further round trip.
2. An open that is sent to a controller that is off runs after its boot, or is `expired` if that is too late.
3. After a rollback, an open neither runs again nor is `expired`.

Without the first, each open takes a round trip longer and none passes a link that works only downwards. Without the second, each open that meets a controller
that is off ends as `unknown`. The wrong `expired` alone has the same proof.

**Failed attempt.** Giving up the second property at every boot of a controller was built. On real processes, each open that was accepted while the daemon was down then ended as `unknown`
(8 of 8), and the independent reproduction of a restored pump's cancel failed in its set-up, which needs such an open to run.

**Second fix.** The proof uses only the disk and the radio, but the host knows more: an image cannot be put under a mounted file system. The controller states an id of its mount and
of the host's boot, and the pump stores it. After a change, the pump withdraws each open that it may have transmitted before that boot, which ends as `applied` or `unknown`.
An open that was first sent after the boot still runs. The copy id is not used, because its change also starts a new range of inbox cursors.

**Cost.** An open that is transmitted to a controller whose host is rebooting does not run and is `unknown`. 4 bytes in each stream request and in each
controller record, which has version 5. Firmware states no mount, and is unchanged.

**Regression.** Each start of a systemd unit has a new mount namespace, and so a new mount id. An open that met a plain restart of the unit did not run, although it had in 0.2.0.

**Third fix.** The id is now that of the superblock, which all namespaces share and which an unmount destroys. `statx()` has none: the device number and the file system's id are the same
after a remount of an image. But ext4, XFS and F2FS create a directory in `/sys/fs` with each superblock, and the kernel gives it a new inode each time. That also holds before Linux 6.8.

**Rejected.** A descriptor in systemd's store would pin the superblock on any file system, but is dropped at `systemctl stop`, and needs a notification socket. Btrfs has a directory too, but
can replace a subvolume with its snapshot under the same superblock. There and on other file systems the mount's id is still used, so a restart of the unit still makes such an open `unknown`.

**Open.** A rollback can keep the id: ZFS rolls back a mounted file system, and Linux before 6.8 reuses the id of a mount within one boot. The proof above then holds again. The second run stays within the
open's expiry, after a restart has closed the valve.

**Tests.** `OpenThatRanAfterAControllersBackupIsUnknownAndRunsOnce`, `OpenThatRanAfterAControllersImageIsUnknownAndRunsOnce`, the images of `ValveFaultTest`, `test_valve_states.py`, and the expected failure
`KnownIssueOpenRunsAgainAfterARollbackThatKeepsTheMountId`.

**Resolved** ([compare-and-set](../valve-compare-and-set.md)). An open is now bound to one boot's version in RAM, so no disk can let it run again, and copy ids and mount ids play no part. The price is the first two properties above. Tests: V1 and V3 in `ValveFaultTest`.
