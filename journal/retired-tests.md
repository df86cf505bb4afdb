# Tests that the redesign of readings and valves retired

The case tests of 0.3.0 asserted inferences that no longer exist. Each must map to an invariant ([R1 to R5](../docs/transport.md#invariants),
[V1 to V4](../docs/valves.md#invariants)) or a [limit](../docs/limits.md), and a changed fault test must be as strict as before.
The verdicts are from a model review of the difference from `4c7dd4c`. It read the random tests in full, and mapped the deleted case tests by name and group.
It only sampled the rewrite of `tests/promise_check`; [a second review](#second-review) covers that.

## Mapping

| Retired or changed | Now | Verdict |
| --- | --- | --- |
| `random_holder_test.cpp` | `RandomReadingTest`, R1 to R5 | As strict after the repairs below, except for counts after a controller's lost disk, and the order of a wrapped log |
| `uncounted_gap_test.cpp`, `upgraded_gap_test.cpp`, `test_uncounted_gaps.py`; in `holder_test.cpp` the orphan ranges, earlier disks, branches and `LossAccountTest` | R1, R2; `ReportedCoverageTest`, `range_migration_test.cpp`, `test_coverage.py` | **Weaker by design.** A loss at both ends, or of a revoked controller's readings after a backup, was `readings_lost`. It is now `unverified`, with `disk_lost`. |
| `holder_test.cpp`: audits, backfills, former pumps | R5 | Equal |
| `holder_test.cpp`: ledger overflow, order of a wrapped log, copies after a restart, request ids after a backfill | The same tests | They had been dropped or loosened although still promised, and are back. |
| `RefillFromANewerDiskThanThePumpsBackupIsOrdered` | `OnlyTheRunningBootOfADiskThatThePumpsBackupLacksIsOrdered` | **Weaker by design:** 4 of 8 readings are `unordered`. R4 holds. |
| `BackfillTest` (3) | The same | Stricter: ordered readings, and a stored valve report |
| `ValveFaultTest` (2) | `ValveOracle`, V1 to V4 | Stricter after the repairs below, except for the two exemptions there |
| `valve_safety_test.cpp`, `move_history_test.cpp` | V2; `valve_move_test.cpp` | Equal. Opens that ran across a controller's boot are now `cancelled`, by rule. |
| `valve_state_test.cpp`, `UnreportedStallTest`, the mount tests of `test_valve_states.py` | V1, V3, the position check; `ValveVersionTest` | Equal; no exemption for a rollback is left |
| `PowerLossAtEveryWrite*` | The same faults | Equal: the open must now run, and `unknown` replaces the exemption for an unreported one |
| Tests of the state `stored` | V4 | The state is gone. |
| Retries across pump disks, `ControllerRemembers*` | The oracle's check of request ids; `RequestRetryTest` | Equal |
| Black-box valve tests with a stopped controller | A paused or running one | Equal; a boot now cancels the open |
| `lost_history_test.cpp`, renumbered cursors, `cursor_unknown` | A range at every start; `test_cursor_with_its_boot_skips_nothing` | Stricter: the readings instead of a refusal |
| `test_upgrade_before_the_first_refill_skips_nothing`, an expected failure | Nothing | **Not covered;** see [the review of limits](limits-review.md#rejected-as-limits) |
| Other expected failures | The tests in [that review](limits-review.md) | Each asserts the answer |
| `quarantined` as the sign of a restore; restarts with few controllers | `restored`; `confirm_restore` | Equal; every start now waits |
| `stream_control_test.cpp`; store tests of closed streams, gap rows, boot times and the move history | `control_message_test.cpp`, `stored_coverage_test.cpp` | The fields are gone. |
| The console's id-reserving closes | `version_conflict` | Equal: an open after a later close never runs |
| Radio and hardware constants, times within 3 us, two RAM bounds | [The corrected model](corrected-model.md#changed-tests) | They follow the model. Interference is new, and random scenarios do not draw it. |

## What the new oracles had lost

None of these repairs found a defect in the product.

| Gap | Repair | Evidence |
| --- | --- | --- |
| Only 2 of 150 seeds met the conditions of `check_intact_history()`. | Two more campaigns keep all disks, or the controller's, intact. | 300 seeds of each pass. |
| Nothing forbade a copy on a second pump. | A copy needs a reading that was queued at a move. | It fails if an owner requests every range. |
| R2 allows `readings_lost` for a reading that an intact pump holds. | `check_losses_are_real()` | Not seen to fail |
| A close was no longer checked across a lost pump disk or a move. | The check is back, with a campaign that strands a close. | Without the three fail-safes for a lost disk, that campaign fails at seed 4 and the general one passes. |
| V4 held only at the present owner, and any close could be a `duplicate`. | It also holds at a former owner, and a duplicate must have run. | Not seen to fail |
| A pump with the last order could show `closed` whenever the controller lacked it. | Only if the controller's disk was replaced | Without any exemption, 8 of 15 runs of 200 seeds failed. The three traces that were read had such a disk. |

The first mutation of the fail-safes removed only two, which cover an unnoticed rollback. The disk generation still closed the valve, so the test rightly passed.
`ValveClosesWhenThePumpLosesTheDiskThatHeldTheClose` catches that mutation.

## Exemptions that remain

- A pump that lacks a move, or whose controller has lost it, may show `closed` for 130 s. The oracle takes that age from the pump's own `observed_at`; the old test measured it.
- `check_intact_history()` allows `unordered` readings once the log has wrapped; the old test did not. Without that, seeds 9 and 121 fail, both after 8 or more boots during a loan.
- A command at a pump that was not the owner may stay queued. The old test sent only closes there, and required an outcome.
- In a queue of over 32 valve commands, the newest close stands for the earlier ones. Only `LongQueueOfClosesTakesFewRoundTripsAndDelaysNoOpen` is written for that, without faults.
- Neither random test starts the pump's wait for witnesses. `SafeStartTest` and the simulator do.

## Second review

A second model review, by a reviewer who wrote none of the code, read the changes below and built nothing. It confirmed the three findings marked * on hand-written histories.
It read the checks of `promise_check`, but only part of its fault injection. The fixes are proposals, and were not applied or tested.

| Change | Verdict |
| --- | --- |
| A restarted pump without a quorum counts as cut off | It follows from the scenario's topology, never from the pump's status, and exempts only deadlines, refusals and the end of a refill. Looser in 5 and 6. |
| Interference in the ground truth | The limit of 4 adjacent channels is as specified, and tested on both sides. Looser in 7. |
| [The corrected model's tests](corrected-model.md#changed-tests) | Equal, within the model's 3 us and one timer tick. The RAM bound of `RevocationLog` rose with the stated cost. |
| The cluster's client continues after `messages_missing` | On a kept disk, `acknowledged_stored` and `no_loss` still find an unread message that is lost. After a lost disk, they were already exempt. Looser in 8. |
| `test_unread_valve_commands_are_kept` | Equal: all 400 records must survive. It now avoids the documented rule for over 32 queued commands. |
| `promise_check` | The order of valve commands among messages is no longer promised. No check is unable to fail, but see 9. **Weaker in 1 to 4.** |

| | Looser than it should be | Smallest fix |
| --- | --- | --- |
| 1* | `has_cause()` accepts any outcome if either end restarted, even 5 s before the request. A close may be `expired`, `cancelled` or `refused`. | For a close, let a restart explain only `unknown`. |
| 2* | `may_end()` lets a pump's restart on a kept disk close a valve. The old `must_be_open()` forbade that, as the documentation does. | Count such a restart only if the open was not yet `applied`. |
| 3* | `check_message_ids()` no longer covers valve commands, so an id may be reused after a restore. | Add the `command` of each `valve_request` that is no duplicate. |
| 4 | `check_late_deliveries()` no longer covers valve commands. `check_revocation()` misses an open that was queued before the pump knew. | Add `valve_run` events. |
| 5 | `has_controller_quorum()` counts only the pump's own controllers, although any 8 suffice. It also takes the 8 from the product's `kWitnessQuorum`. | Accept any 8 connected honest controllers, with the checker's own constant. |
| 6 | A quorum that lasts under 60 s does not end the exemption; the measured confirmation takes at most 6.1 s. No test names `waiting_pumps`. | Lower `kConfirmationTime`, and test both sides of the quorum. |
| 7 | `is_jammed()` ignores `duty` and `snr_db`: five channels at `duty = 0` cut every link. | Count only sources that can block a frame. |
| 8 | The client accepts a gap at any node and records nothing, so a false gap on a kept disk now passes. | Record the gap, and report `inbox_durable` unless the node has lost or corrupted a disk. |
| 9 | `false_alarm` for coverage cannot fail after any pump's disk loss, which a `mixed` run has in its first episode. `coverage_holder` is also exempted by a later loss. | Count only pumps that the controller has had, and only losses before the answer. |

1 to 4 and 9 have since been applied to `promise_check`, each with a history in `test_promise_check.py`. One part of 9 remains: a holder's
loss after the answer still exempts `coverage_holder`, because the client may not have read the disk before it was lost. Only the new
`mixed` run defaults to 18 nodes and 60 s; the others keep 66 nodes and 240 s.
