# Earlier bugs' scripts after the redesign

116 scripts, which are kept outside this repository, each reproduce one earlier bug on real processes. Each also has a
control run without its trigger. After the redesign of readings and valves, 102 passed unchanged. The other 14 could no
longer build their situation. Each passes, with its control, after a change to its set-up alone; no check was changed.
[The patch](reproductions-after-the-redesign.patch) has those changes. It also raises the pump limit in a fifteenth script, `withdraw_exceeds_pump_limit`, from 32 to 128.

## Every start of a pump waits for witnesses

These restart a pump while at most half of the controllers that it has heard are running, and then wait for a reading or a
message. [The safe start](safe-start.md) forbids that. Each now calls `confirm_restore` after the restart.

| Script | What it checks | Test in this repository |
| --- | --- | --- |
| `failed_fsync_then_power_loss` | R3, and accepted messages, after a failed sync and a power loss | `test_pump_that_dies_in_a_failed_sync_keeps_later_commits` |
| `old_close_ends_later_opening` | An earlier close ends no later opening on a low disk | `test_restarted_controller_is_commanded_on_a_low_disk` has the disk and the restart, and `CloseDoesNotEndALaterOpening` the rule. No single test has both. |
| `backlog_metric_after_database_loss`, control only | The MQTT backlog after a restart | `test_backlog_metric_counts_the_readings_of_a_new_database` |
| `close_all_is_quadratic`, `mqtt_close_all_gets_no_response` | A close of thousands of valves is fast, and gets its response | `test_close_overtakes_a_running_group`. The time is only a benchmark: `test_close_of_all_valves` in `benchmark_station.py`. |
| `status_scans_all_commands` | The status does not slow down with the history | `test_status_does_not_read_the_history` |
| `console_grows_station_memory` | Polling does not grow the station | `test_requests_of_400_consoles_need_little_memory` |

Without that call, the first script reports a violation and not a failed set-up: five accepted messages do not arrive.
They are still queued, and arrive after the confirmation.

## An empty pump with a wrong clock does not know that it is new

Two further scripts start a new pump whose clock is before the [date in its identity](bugs/empty-pump-serves-thief.md). Each now calls `confirm_restore` after that start.

| Script | Test in this repository |
| --- | --- |
| `prune_with_slow_clock` | `test_prune_keeps_readings_that_a_slow_clock_has_dated` |
| `retention_deletes_unpublished` | `test_retention_without_the_broker_options_keeps_unpublished_readings` |

## Valve commands have left the message stream

| Script | Its set-up needed | Instead | Invariant and test |
| --- | --- | --- | --- |
| `open_runs_after_restart_and_close` | A full inbox that holds an open back | A paused controller | V2: `ValveFaultTest.InvariantsHoldUnderRandomFaults` |
| `applied_open_shown_as_expired` | An open that reaches a paused controller without a query | The query passes first. | V3: `OpenThatRanBeforeARollbackOfTheControllerIsUnknownAndRunsOnce` |
| `restored_open_reported_cancelled` | An open from before the controller's boot that runs | A controller that is cut off | V3: `PumpImageFromBeforeTheFirstContactCancelsNoRunningOpen` |
| `k7_restored_pump_opening`, control only | The same | The same | V4: `test_open_in_a_database_copy_from_before_the_first_contact_gets_a_late_outcome` |

## The broker saves every 30 minutes

No invariant demands this. It is how the stall behind an offline subscriber was fixed. Two scripts wait for a periodic save, and now
request one with SIGUSR1. The third prints the size of a file that does not exist yet.

| Script | Test in this repository |
| --- | --- |
| `station_restart_then_broker_crash` | `test_broker_crash_after_a_clean_station_restart_loses_nothing` |
| `state_stays_online` | `test_state_is_offline_while_the_node_is_down_after_a_power_loss` |
| `offline_subscriber_stalls_commands` | None measures the stall. The script now ends before a save, so its pass does not show that the [stall](broker-save-interval.md) is gone. `test_offline_subscriber_gets_every_reading_despite_a_broker_crash` checks that the rarer saves lose nothing. |

## Failures that were fixed instead

- `refill_marked_unordered`: the first reconciliation stored a whole refill of 1,257 readings as `unordered`, although the controller had kept its disk.
- `valve_report_without_event`, control: `received_messages_total` began again at each restart of the pump.
