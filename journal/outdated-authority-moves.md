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

**Limit.** A copied directory that signs more tables than the farm has had, and submits only the last, wins. An
order does not name the table that it replaces, so no node can tell.

**Changed set-up.** The finder's script requires `replace` with a new id to succeed straight after the restore,
which is now refused. With `authority recover` added after the restore, the script passes, as an independent test confirmed.

**Cost.** Submitting an old order whose moves a later one has ended now fails instead of changing nothing.

**Tests.** `test_moves_of_a_copied_authority_are_never_reported_as_applied` and the recovery test in
`tests/blackbox/test_authority_recovery.py`.
