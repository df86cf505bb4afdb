# A pump's rolled-back image drops an undelivered close

**Found by** an independent test of the core, with a loop device.

**How it showed.** The valve stayed open for its duration. With an image from before the open, the pump showed `closed`. With one from before the first session,
a cancel called a running open `cancelled`; another test found the same with a plain copy of `station.db`.

**Cause.** The image preserves every inode and time stamp, so it is bit for bit the disk of a pump that lost power.

**Fix of the position.** Every boot counts as a possible rollback. Each position is `unknown` until the controller's statement agrees with the stored commands. Any
contact used to end the doubt, but the image's session keys still open a reading or a replayed status. The statement must therefore follow a handshake or an echo of this boot.

**Fix of the plain copy.** `station.mark` now also counts the controllers, so a copy from before a first session is recognized as a restore.

**A twin.** `ValveFaultTest` found a restored pump that took the acknowledgement of an open before the controller had stated its disk. It then believed the `expired`
of a restored controller, although the open had run. An open now stays queued until that statement.

**Cost.** A query and an answer for each controller after each start of a pump, at most 20 a second, and a keepalive from each idle one. `unknown` until then.

**Open.** The close itself is lost, because no other node has it. The pump could only close every valve at each restart, which must leave valves unchanged.

An image from before the first session also still counts as proof that its queued open was never sent. The pump closes the valve at the next contact. Counting every such open as
transmitted was built and undone: after a plain restart, no cancel could remove an open for a mistyped id (`test_cancel_empties_the_queue_across_a_restart`).

**Tests.** `RolledBackPumpImageDoesNotShowAnOpenValveAsClosed`, `test_database_copy_from_before_the_first_contact_cancels_no_applied_open`,
`IdleControllerConfirmsItsPositionSoonAfterARestartOfThePump`, the rollbacks of `ValveFaultTest`, and the expected failures
`KnownIssueRolledBackPumpImageDropsAnUndeliveredClose` and `KnownIssuePumpImageFromBeforeTheFirstContactCancelsARunningOpen`.
