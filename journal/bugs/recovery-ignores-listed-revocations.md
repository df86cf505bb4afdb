# A recovery ignored the site list's revoked ids

**Found by** a review of `authority recover`.

| How it showed | Cause |
| --- | --- |
| An id was revoked after the backup, and its order had not reached the pump. The recovered authority issued its identity again, and removed it from `sites.json`, without a warning. | Only replaced ids were taken from the list. Its `revoked_ids` were not authenticated, and a stolen pump has a copy. |
| A spare was replaced in storage, that was withdrawn after the backup, and its successor was installed elsewhere. The recovered authority kept the spare revoked, so a cumulative order would have revoked it for good. | The sites look the same with and without that withdrawal. |

**Fix.** The list has a second MAC over `revoked_ids`; extending the first would have made the lists of earlier programs fail it. A recovery adds those
ids, warns of each that the pump lacks, and uses them to recognize that withdrawal.

**A regression,** found by an independent test of the fix: a list from before a withdrawal had the same revision, and revived the id. The authority
now remembers the withdrawn ids until it writes the next list, which gets a new revision. Raising the revision at once would have made a recovery refuse the
farm's newest list. A revocation that was withdrawn after both the backup and the list still returns, with that warning.

An independent test of the operator's tools also found that a recovery refused two withdrawn pump replacements. It undid them in the order
of the sites, and now takes the newest table first.

**Tests.** `test_recovery_does_not_revive_a_revocation_that_the_backup_has_withdrawn`, `test_recovery_repeats_the_withdrawals_of_two_pumps`,
`test_recovery_keeps_a_revocation_that_only_the_site_list_shows` and
`test_recovery_repeats_the_withdrawal_of_a_spare_whose_successor_was_installed` in `tests/blackbox/authority/test_authority_recovery.py`.
