# A withdrawal changed other devices' identities in silence

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A controller that was issued between a pump's replacement and its withdrawal waited for the spare pump for good, and no command named it. | `withdraw` gave the site its old pump without recording a change. | The authority remembers such controllers. `withdraw` and `provision` name them as after any change of pump, which needs a move or a new identity. |
| A new pump did not wait for a revocation from before its issue, after another one was withdrawn. | `withdraw` lowered every pump's count, and set that of a pump that got its site back to 0. | The authority keeps the ids behind each count. |

An authority that is upgraded or recovered lacks these records for earlier identities, and lowers those counts as before. It cannot know whether the
rewritten identity of an older controller was installed.

**Second fix.** A test of the fix found that the withdrawal of a second successor also named a controller that was issued for the first. The authority now
records the pump for which it issued each controller, in version 4 of its file (`test_withdrawal_of_a_second_successor_names_no_controller`).

**Third fix.** An independent test of the operator's tools found that `recover` did not rebuild these records, so `withdraw` again named nobody. The site list
does not say when a controller was issued, so a recovered authority names each one that is newer than its backup and whose pump has replaced another
(`test_withdrawal_after_a_recovery_names_the_controllers_of_the_withdrawn_pump`). Its random sequences also found that a spare which took over a site was not recorded
if it had had the same pump in storage (`test_withdrawal_names_a_spare_that_was_installed_for_the_withdrawn_pump`).

**Why the controller is only named.** Its installed identity names the spare pump, and only a new identity or a submitted order changes that. The offline
authority can deliver neither. Issuing the identity for the replaced pump, which the replacement's table redirects, would survive a withdrawal. It was
rejected because such a controller would trust the stolen pump until it had the order.

**Tests.** `test_withdrawal_names_the_controllers_that_know_only_the_withdrawn_pump` and `test_withdrawal_lowers_only_the_counts_that_include_its_id`
in `tests/blackbox/authority/test_authority_recovery.py`.
