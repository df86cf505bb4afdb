# A withdrawal changed other devices' identities in silence

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A controller that was issued between a pump's replacement and its withdrawal waited for the spare pump for good, and no command named it. | `withdraw` gave the site its old pump without recording a change. | The authority remembers such controllers. `withdraw` and `provision` name them as after any change of pump, which needs a move or a new identity. |
| A new pump did not wait for a revocation from before its issue, after another one was withdrawn. | `withdraw` lowered every pump's count, and set that of a pump that got its site back to 0. | The authority keeps the ids behind each count. |

An authority that is upgraded or recovered lacks these records for earlier identities, and lowers those counts as before. It cannot know whether the
rewritten identity of an older controller was installed.

**Open.** A test of the fix found that the withdrawal of a second successor also names a controller that was issued for the first. The record
lacks the pump, and there was no time to add it. `test_withdrawal_of_a_second_successor_names_no_controller` is its expected failure.

**Tests.** `test_withdrawal_names_the_controllers_that_know_only_the_withdrawn_pump` and `test_withdrawal_lowers_only_the_counts_that_include_its_id`
in `tests/blackbox/test_authority_recovery.py`.
