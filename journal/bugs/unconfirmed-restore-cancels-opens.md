# An unconfirmed restore closed the valves at each start

**Found by** the promise check on real processes, in 1 of 30 runs: opens ended as `cancelled` without a client's close.

**Cause.** A restored pump restarted while it was still quarantined, and closed the valves in doubt again. The opens had not run, so their state was true.
The pump could not tell that start from the restore of a copy that was made during the quarantine, because it kept no anchor until the confirmation.

**First attempt.** Only the audit was changed, to expect those closes.

**Fix.** Once the effects of a restore are committed, the pump writes an anchor that `node.json` marks as unconfirmed. A restart then continues the quarantine and
repeats nothing, and a copy that was made during the quarantine is a new restore. The audit's exemption is gone.
A test of the fix restored onto a full disk, which refused the close; the restore now stays unhandled until the pump has stored it again. Leaving that
to the next start was wrong, because an ordinary restart then closed valves that had been opened since.

**Tests.** `test_unconfirmed_restore_closes_valves_once_for_each_copy` and `test_refused_close_of_a_restore_is_stored_later`.
