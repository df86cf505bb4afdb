# Tests that the redesign of readings and valves retired

The case tests of 0.3.0 asserted inferences that no longer exist. Each must map to an invariant ([R1 to R5](../docs/transport.md#invariants),
[V1 to V4](../docs/valves.md#invariants)) or a [limit](../docs/limits.md), and a changed fault test must be as strict as before.
The verdicts are from a model review of the difference from `4c7dd4c`. It read the random tests in full, and mapped the deleted case tests by name and group.
It only sampled the rewrite of `tests/audit/promise_check`.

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
