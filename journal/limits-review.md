# Which known issues are limits

This is a model review, not a human one. The model that made it had written none of the code.

## Problem

The README of 0.3.0 mixed 46 defects and impossibilities, so impossible ones were attempted again and possible ones were excused.
An issue belongs in [the limits](../docs/limits.md) only if no fix exists, the default answer is true and safe, and a passing test asserts
that answer. The review covered the 38 issues that do not concern the radio, and three new proposals. For each, it looked for a fix, read the test and ran it.

## Confirmed limits

A proof names two histories that give the deciding node the same input and need different answers. Each link has the long form.

| Issue | Proof, and the fix that fails | Test |
| --- | --- | --- |
| [Quorum of thieves; empty pump without a site list](bugs/empty-pump-serves-thief.md) | Before the theft, the same devices sent the same frames and had to be served. A larger quorum only raises the number. Without a list there is no number to wait for. | `QuorumOfThievesIsServedUntilAnHonestNodeIsHeard`, `test_empty_pump_without_a_site_list_serves_but_confirms_nothing` |
| [Outdated authority takes a site's name](bugs/outdated-authority-moves.md) | The copy is offline, and equals an idle original. Its order equals a repeated revocation, which must succeed. | `test_copy_shows_its_date_and_its_order_is_reported_as_changing_nothing` |
| [Corrupt order of 0.1.0](bugs/first-release-forgets-corrupt-order.md) | Only a digest is left, and the subsets grow exponentially. A neighbour's word may be the thief's. | `DestroyedOrderAmongNewerIdsIsReportedAsLostUntilItIsSubmitted` |
| [Image drops a close](bugs/pump-image-drops-close.md) | The close reached no other node. Closing at every start would end all irrigation at each restart. | `PumpImageThatLacksAnUndeliveredCloseShowsTheValveAsOpen` |
| [Restore applies a cancelled close](bugs/restore-revives-failed-message.md) | The cancel reached no other node. Dropping the close would lose one that is owed. | `CloseThatWasCancelledAfterTheBackupIsAppliedAndReported` |
| [Restore fails an owed message](bugs/restore-revives-failed-message.md) | Only the lost disk and the tables that have left the history knew of a loan. The controller may have missed it. Delivery would run a message that was reported as failed. | `OwedMessageFailsOpenlyIfTheHistoryCannotRuleOutAnAssignment`, `FailedMessageIsNotDeliveredAfterItsAssignmentHasLeftTheHistory` |
| [Evicted request id](bugs/old-open-id-runs-again.md) | A bounded flash has one state for two sets of ids. A Bloom filter ends by refusing all. | `OpenWhoseIdBothLogsHaveEvictedRunsAgainOnlyWithoutAVersion` |
| [Retried cancel](bugs/cancel-retry-after-lost-pump-disk.md) | Only the lost disk had its id. Ignoring it would run a cancelled open. | `CancelRetriedAfterALostPumpDiskWithdrawsALaterOpenUnlessItNamesOne` |
| [Retry at another pump](bugs/message-retry-at-another-pump.md) | Two clients may both count from 1. Farm-wide tags for every id lost a close. | `IdsThatAnotherPumpHasUsedDropNoMessageAndNoClose` |
| [Open on its way](bugs/relay-holds-withdrawn-open.md) | The withdrawal is no faster than the open. A confirmation only moves the window to the last frame. | `OpenOnItsWayRunsAfterACloseAndThePumpShowsClosing` |
| [Foreign controller](bugs/command-for-foreign-controller-stays-queued.md) | Another pump's summary may predate a new identity file. Trusting it failed an own controller's commands. | `OpenForAnUnheardControllerExpiresAndACloseIsOverdue` |
| [Open near a boot](valve-compare-and-set.md) | The pump knows the controller's clock only to within a status's transit time. More samples narrow that, down to the path's latency. | `OpenWithinATransitTimeOfTheBootIsCancelledAndTheNextRuns` |
| [Forgotten holder](bugs/move-copies-old-readings.md), [identity at the upgrade](bugs/identity-change-at-upgrade.md) | The flash names no pump. Waiting for every pump's answer lets the log evict readings that one has lost. | `ReadingsWhoseHolderIsForgottenAreCopiedUnderTheirIds`, `LogWithoutARecordedPumpGoesToTheNewIdentitysPumpWithoutAClaimOfLoss` |
| [Reading in flight at a move](bugs/reading-in-flight-at-a-move.md) | The former pump may never answer. Every choice but the copy loses or blocks readings. | `ReadingWhoseReceiptIsLostAtAMoveReachesBothPumpsUnderOneId` |
| [Returning disk](bugs/wrapped-log-order.md) | A backup can return at any time, and later readings have been published. | `ReadingsOfADiskThatReturnsAfterLaterOnesAreUnordered` |
| [Send time](bugs/clock-sample-delays-first-readings.md) | Without a shared clock, a delay equals an offset. | `ErrorBoundCoversTwoDelaysWithinTheRouteEstimate` |
| [Uninformed pump shows `closed`](bugs/lender-without-order-shows-closed.md) | It hears the same silence. A lease would delay a borrower's opens, and a relay can defeat it. The same holds for a borrower whose controller has lost the move with its disk. | `ClosedPositionIsDatedBeforeTheTemporaryPumpsOpen` |
| [Full disk of 0.1.0 or 0.2.0](bugs/upgrade-on-a-full-disk.md) | A durable deletion needs a log, and those versions reserved nothing. | `test_upgrade_without_any_space_refuses_writes_and_loses_nothing` |
| [Short broker stall](bugs/paused-broker-hides-wait.md) | MQTT carries no time of publication. Requiring `if_version` would break released clients. | `test_unconditional_open_that_a_close_has_overtaken_is_shown_and_ends` |

## Removed or fixed

| Issue | Test of its own trigger |
| --- | --- |
| [Open repeats after a rollback](bugs/restored-controller-repeats-open.md) | `OpenThatRanBeforeARollbackOfTheControllerIsUnknownAndRunsOnce` |
| [Forgotten loan](bugs/emptied-controller-forgets-loan.md) | `LendersOpenDoesNotRunAfterTheControllerHasForgottenTheLoan` |
| [Unstored close](bugs/unstored-close-runs-again.md) | `CloseThatRanBehindAFullInboxDoesNotRunAgain` |
| [Late report](bugs/unknown-before-the-report.md) | `OpenThatAMoveHasLeftUnknownGetsALateOutcome` |
| [Cancelled open of an unmoved controller](bugs/unmoved-controller-cancels-open.md) | Now the rule for every boot: `OpenFromBeforeTheControllersBootIsCancelled` |
| Losses without a gap: [both disks](bugs/lost-readings-without-gap.md), [first contact](bugs/restore-forgets-first-contact.md), [upgrade](bugs/upgrade-looks-like-another-disk.md), [unheard copy](bugs/unheard-copy-hides-gap.md), [audit](bugs/reading-overtakes-audit-of-revoked-pump.md) | `ReadingsThatBothDisksHaveLostAreOutsideTheCoverage`. The last three have only R1 in `RandomReadingTest` and `test_released_coverage.py`, because their mechanisms are gone. The readings are still lost. |
| [Gap on two successors](bugs/gap-on-two-successors.md) | `SuccessorsReportARevokedPumpsEvictedReadingsAsTheSameRange`. Totals still must not be added. |
| [Corrupt ledger](bugs/corrupt-ledger-names-wrong-pump.md) | `CorruptLedgerIsRepairedFromThePumpHistory` |
| [Gaps after a restore](bugs/restore-raises-unverified-gaps.md) | `test_backup_that_lacks_a_controller_raises_no_alarm_for_another` |
| [False loss after a theft](bugs/theft-after-revoked-pump-claims-loss.md) | `RevokedPumpWithoutReadingsRaisesNoAlarm` |
| [Destroyed page](bugs/destroyed-newest-page.md) | `DestroyedInboxPageUsesUpTheCursorsThatThePumpHasHadAcknowledged`, `DestroyedNewestPageWithoutAHighWaterMarkIsUnverified` |
| [Controller's cursor](bugs/controller-cursor-after-lost-disk.md), [copy before a refill](bugs/restart-before-refill-skips-readings.md) | `test_inbox_cursor_of_a_controller_survives_its_lost_disk`, `test_copy_before_the_first_refill_skips_nothing` |
| [Copy in place](bugs/restored-copy-not-detected.md) | `test_restore_in_place_is_quarantined`; for closes it is an image |
| [Foreign log](bugs/backup-beside-foreign-log.md), [reader](bugs/second-restore-refuses-to-start.md) | `test_log_of_a_diverged_copy_is_refused`, `test_pump_starts_while_a_reader_holds_the_crashed_database` |

## Rejected as limits

| Proposal | The fix | State |
| --- | --- | --- |
| Copies after about 60 loans | The ledger's spill, which 0.3.0 had | Fixed: `ReadingsOfAssignmentsThatOverflowTheLedgerStayWithTheirPumps` |
| `unordered` once the log has evicted the pump's last series | A record of the last series. It is unsound for coverage, but sound for order, because boots do not overlap. | Fixed: `RefillFromALogThatHasWrappedPastSeveralBootsIsOrdered` |
| `unordered` after 8 boots and a wrapped log during a loan, without a lost disk | Keep the last series of each pump in that record, instead of the last 8. | Open |
| An empty pump with a site list serves a thief that has erased its disk | Wait for a quorum of the listed controllers, and remember across a restart that none has confirmed. A new farm then needs that quorum, or one `confirm-restore`. | Open |
| An outdated authority's order, over 16 tables ahead, ends moves and is `applied` | The node cannot know, but `submit` can say so, and name those moves. | Fixed: `test_order_beyond_its_ancestry_names_the_moves_that_it_ends` |
| A cursor from before a lost disk skips readings that an earlier release stored before the first refill | Give those rows a new range once a controller proves the loss. Readings then repeat instead. | Fixed: `test_upgrade_before_the_first_refill_skips_nothing`. Still open if that database is also restored before the refill. |
| [The broker's save](broker-save-interval.md) holds up commands once in 30 minutes | Save only while the queues are short. | Open |

Two of the proofs were right for one trigger of their issue and had been stretched over another. The sign was a passing test of 0.3.0 whose expectation had been reversed.
