# The first move after a recovery closed every valve

**Found by** an independent test of the operator's tools.

**Symptom.** After `authority recover`, the next order with moves closed the valves of controllers that it did not name.

**Cause.** Two fixes met. A recovery skipped 4 table versions, and a controller takes a gap in the versions for a
[missed loan](missed-loan-drops-close.md).

**Fix.** A recovery with the node's orders continues from their version.

**Cost.** An order that the lost authority signed but nobody submitted can have a higher version than the next one, so
it must be destroyed.

The same test found that the warning about an unsubmitted replacement advised `revoke`, which names no successor. It
now gives the `replace` command.

**Tests.** `test_first_move_after_a_recovery_closes_no_other_valve` and
`test_recovery_names_the_command_of_an_unsubmitted_replacement` in `tests/blackbox/authority/test_authority_recovery.py`.
