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

**Open.** A block-level rollback to an image of the previous boot preserves all of these. The disk is then bit for bit that of a
controller that lost power just before the open arrived, so the pump cannot tell the two apart. It could only
answer `unknown` for both, and withdraw every open to a controller that is off, which the documented behaviour promises to deliver. A
round trip before each open would narrow that to a controller that dies in between. It was not built: it doubles each open's latency,
and no open would pass a link that works only downwards. The second run stays within the open's expiry, after a restart has closed the valve.

**Tests.** `OpenThatRanAfterAControllersBackupIsUnknownAndRunsOnce`, `test_valve_states.py`, and the expected failure
`KnownIssueOpenRunsAgainOnARolledBackControllerImage`.
