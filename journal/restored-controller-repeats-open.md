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

**Open.** A block-level rollback to an image of the previous boot preserves all of these. Take two histories in which the pump transmits an open and hears nothing
until the controller's next boot. In one, the controller runs the open and is rolled back. In the other, it loses power just before the open arrives. The two disks
are equal bit for bit, and so is all that the pump has received. So one of three properties must go:

1. An open runs when it arrives, without a further round trip.
2. An open that is sent to a controller that is off runs after its boot, or is `expired` if that is too late.
3. After a rollback, an open neither runs again nor is `expired`.

Without the first, each open takes a round trip longer and none passes a link that works only downwards. Without the second, each open that meets a controller
that is off ends as `unknown`. The wrong `expired` alone has the same proof. Both are documented behaviour in plain use, so neither change was built. The second run stays within the
open's expiry, after a restart has closed the valve.

**Tests.** `OpenThatRanAfterAControllersBackupIsUnknownAndRunsOnce`, `test_valve_states.py`, and the expected failure
`KnownIssueOpenRunsAgainOnARolledBackControllerImage`.
