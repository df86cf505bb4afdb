# An outdated authority's moves were ignored, or ended other moves

**Found by** an independent test of the operator's tools; the second half was a documented limit.

**Symptom.** After a restore, `replace` revoked a pump, the nodes ignored its successor, and `submit` said
"applied". With fewer missed orders, the new table instead ended every move that the backup did not know.

**Cause.** A restore skipped 4 table versions, a guess that was wrong in both directions. A node merges a
lower table in silence, as it must, and `submit` did not look.

**Fix.** A restored authority signs no table until it has [recovered](authority-recovery-guesses.md) the one
in force. For a copied directory, which cannot know, `submit` refuses another table with the version in force
(`order_conflict`), and fails if the node ignores the moves (`moves_superseded`). A new revocation is applied
in both cases.

**Second fix.** A copy that signed more tables than the farm had had, and submitted only the last, still won. An order now names the
hashes of its signer's last 16 tables, and `submit` refuses it if they reach back to the version in force and lack that table. Naming only
the predecessor would have refused the last of several orders of one authority. `recover` had kept the copy's higher version, so the
refusal would have been permanent; it now adopts the farm's table. An independent test of this fix found that a table also matched at a version before its own, when a move was repeated; only its own and later ones count now. That costs up to 54 bytes in an order with moves.

**What cannot be fixed.** The copy is offline, and its files equal those of an authority that has signed nothing since. So:

- It takes a site's name for the device that it knows, although that one was replaced. The order equals a repeated revocation, which must
  succeed. `submit` says that it changed nothing, and why that may be.
- An order that also revokes a new id is applied with its moves, because the signature covers both. `submit` fails and reports the conflict.
- A node that lacks the farm's table, or is further behind than any finite list of hashes, sees what it would see from the real authority.

Its cumulative order no longer [ends the wait for a corrupt order of 0.1.0](first-release-forgets-corrupt-order.md).

Detecting a copy by its inode, as a pump does, was rejected: either directory may be the one that is used later, and moving an authority to
another computer is ordinary use.

**Changed set-up.** The finder's script requires `replace` with a new id to succeed straight after the restore,
which is now refused. With `authority recover` added after the restore, the script passes, as an independent test confirmed.

**Cost.** Submitting an old order whose moves a later one has ended now fails instead of changing nothing.

**Tests.** `test_moves_of_a_copied_authority_are_never_reported_as_applied`, `test_copied_authority_ends_no_move_that_it_does_not_know` and the recovery test in
`tests/blackbox/authority/test_authority_recovery.py`. The site's name is the expected failure `test_copied_authority_revokes_the_current_device_of_a_site`.

**Resolved.** The limit stays, but the operator can now see it. The authority file records when it was last changed, which a copy keeps whatever its file times, and each preview prints that date. `test_copy_shows_its_date_and_its_order_is_reported_as_changing_nothing` replaces the expected failure.
An order whose 16 hashes do not reach back to the table in force now counts as a conflict if it would end one of its moves.

**Resolved for a short ancestry.** The error names the ids of those moves, and says that the node cannot tell. A new revocation still takes effect at once, with the order's moves.
Applying every such order with a warning was written first, and dropped, because it ends moves that a refusal keeps. The test is `test_order_beyond_its_ancestry_names_the_moves_that_it_ends`.
