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

**Regressions.** `test_restarted_controller_is_commanded_on_a_low_disk` found a running opening `unknown` after a plain restart, and an independent test of the fix found it
without `closes_us`. That test also found a dead controller `unknown` for good if a restart preceded its revocation. The stored doubt now tells a boot (2) from any other cause (1).
A boot leaves a confirmed opening `open`. For a revoked controller its doubt ends 24 h and 5 minutes after the boot, when no earlier open can run. Ending it at the revocation
was rejected: `RevokedValveTest` shows a rollback after which that would call a running valve `closed`.

**Open.** After a rollback, an opening that a lost close or open has replaced is shown as `open`, with its old `closes_us`, until the controller answers or has been silent for 130 s.
The valve can then run past that time. `KnownIssueRolledBackPumpImageShowsTheEndOfAReplacedOpening` shows it, and `ValveFaultTest` skips its check of `closes_us` for that span.

The close itself is lost, because no other node has it. The pump could only close every valve at each restart, which must leave valves unchanged.

An image from before the first session also still counts as proof that its queued open was never sent. The pump closes the valve at the next contact. Counting every such open as
transmitted was built and undone: after a plain restart, no cancel could remove an open for a mistyped id (`test_cancel_empties_the_queue_across_a_restart`).

**Tests.** `RolledBackPumpImageDoesNotShowAnOpenValveAsClosed`, `test_database_copy_from_before_the_first_contact_cancels_no_applied_open`,
`IdleControllerConfirmsItsPositionSoonAfterARestartOfThePump`, `RestartOfThePumpKeepsTheEndOfAConfirmedOpening`, `RevokedValveTest`, the rollbacks of `ValveFaultTest`, and the expected failures
`KnownIssueRolledBackPumpImageDropsAnUndeliveredClose` and `KnownIssuePumpImageFromBeforeTheFirstContactCancelsARunningOpen`.
