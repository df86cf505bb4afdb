# Withdrawing a replacement did not undo all of it

**Found by** an independent test of [the withdrawal of replacements](mistaken-replacement.md), and by an independent test of the
operator's tools.

**Symptom.** After `replace PUMP --with RUNNING_PUMP --spare` and `withdraw`, the running pump's own controllers
belonged to the other pump. After two pump replacements and two withdrawals, the first move stayed in the table.

**Cause.** `replace` discarded the spare's record. The ledger kept one earlier table, and the second withdrawal
restored the one that was already in force.

**Fix.** The authority keeps the spare's site and controllers, and `withdraw` restores them. The ledger keeps four
earlier tables, and refuses a withdrawal beyond them.

**Tests.** `test_withdrawal_restores_a_running_device_that_was_taken_as_a_spare` and
`test_second_withdrawal_does_not_leave_the_move_of_a_replaced_pump` in `tests/blackbox/authority/test_authority_repetition.py`.
