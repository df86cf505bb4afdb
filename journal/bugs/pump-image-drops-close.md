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

**Undone.** Keeping the opening showed one that a lost command had replaced, with too early an end, and did so [also without a rollback](closing-time-too-early.md). `ValveFaultTest` had been given an
exemption for it. Each start now makes the position `unknown` and `closes_us` null again, and the exemption is gone.

**An image from before the first session** counted as proof that its queued open was never sent. Counting every such open as transmitted was built and undone: after a plain restart,
no cancel could remove an open for a mistyped id. A cancel, a close or a move now still removes it, but as `unknown`. Without its exemption for such images, `ValveFaultTest` found a twin (seed 50495):
the pump believed the `expired` of a controller whose disk had been replaced. So the controller's answer counts only if it is `applied`. The cost is `unknown` in place of `cancelled`,
`refused` or `expired` for an open that a pump restart has withdrawn before the first contact.

**Open: the undelivered close.** Take two histories with an open valve and an unreachable controller. In one, the pump loses power. In the other, an image is taken at that instant, the pump accepts
a close, and the image is put back. The close has reached no other node, so afterwards the two systems are equal bit for bit, and no question to the controller can separate them. The valve
therefore closes in both or in neither. Closing it in both would end all irrigation at each restart of a pump, which is documented to leave valves unchanged. The pump shows the valve as `open`,
and the opening ends with its duration.

**Tests.** `RolledBackPumpImageDoesNotShowAnOpenValveAsClosed`, `RolledBackPumpImageDoesNotShowTheEndOfAReplacedOpening`, the two `PumpImageFromBeforeTheFirstContact` tests,
`test_database_copy_from_before_the_first_contact_cancels_no_applied_open`, `IdleControllerConfirmsItsPositionSoonAfterARestartOfThePump`, `RevokedValveTest`, the rollbacks of `ValveFaultTest`,
and the expected failure `KnownIssueRolledBackPumpImageDropsAnUndeliveredClose`.

**Since 0.4.0** ([compare-and-set](../valve-compare-and-set.md)). The proof stands: only an `applied` close is promised. Test: `PumpImageThatLacksAnUndeliveredCloseShowsTheValveAsOpen`.
