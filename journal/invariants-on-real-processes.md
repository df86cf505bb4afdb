# Checking the reading and valve invariants on real processes

## Problem

[The promise check](promise-check.md) had grown the way the product had. Its valve checks read the controller's inbox and
had an exemption for each known issue: `spans_handover`, `spans_a_loan`, `precedes_first_contact`, `may_be_unconfirmed`,
`find_unstored_close_time`. They also skipped every command whose pump or controller later lost a disk, which is where the
issues were. It knew nothing of gaps, cursors or exports. A model that wrote none of the product rewrote these parts from the
invariants and the documented interfaces.

## What a valve did

| Option | Result |
| --- | --- |
| Trust the controller's inbox | It is the product's own statement, and is lost with the disk. It now only adds evidence against V3. |
| Match each sample with any open that could explain it, as before | A second run of one open is explained by the open itself, so V1 cannot fail. |
| Give each open of a controller its own duration, 100 s apart | Chosen. A sample's remaining time names the request and the start of its run. |

A valve is sampled about 10 times a second, so an opening that a close or a kill ends sooner can be missed.

## Checks

No fault exempts a run of an open, a `complete` interval or a cursor. Faults only explain why something did *not* happen.

| Promise | Check |
| --- | --- |
| `R1` | Every reading with an id or a send time in a `complete` interval is on that pump's disk. |
| `R2` | No reading of a `missing` interval is on it, and the count is at most the absent readings and valve reports. |
| R3, `acknowledged_stored` | The pump that the acknowledgement names has the reading. |
| R4, `once_in_order` | Each disk has each message once. An `unordered` one needs a lost disk of its controller, or a revoked pump. |
| `R5` | The last 900 readings of each controller's last disk end on an honest pump's, and nothing stays `pending`. |
| `coverage_stored`, `coverage_holder` | Each stored reading ends in a `complete` interval, so `unverified` everywhere fails. An `elsewhere` holder gets the readings, unless it or the controller loses a disk. |
| `loss_reported`, `false_alarm` | Readings that no pump has are counted and raise an alarm, if their controller has kept its disk. No alarm precedes a loss or a revocation. |
| `reading_copied` | A move copies no acknowledged reading between intact nodes. |
| `cursor` | Readers that are never told of a replaced disk skip nothing: the socket with `boot`, and HTTP with and without. |
| `export`, `send_time` | The export of all pumps and backups has each of their readings once, unchanged and in time order. None is dated before its acceptance. |
| `safe_start`, `catch_up` | A pump that starts among a minority stores no reading and runs no open, but closes a valve. |
| `V1` | An open runs once. Only a retry without `if_version`, after the controller has lost its disk, may run again. |
| `V2` | No valve is open by an open after a later close is shown as `applied`. |
| `V3` | An open that any disk reports as without effect has no run. |
| `V4` | Each command has an outcome within the delivery deadline. |
| `valve_barrier`, `valve_version` | No open runs across a boot, or after a change of its version. A conflict needs a change. |
| `valve_closed`, `valve_open` | An opening has a request, and keeps its expiry and duration. An early end needs a cause. |
| `valve_outcome`, `valve_final`, `valve_position`, `request_id` | `applied` was seen, and any other outcome has a cause. A final state stays. A position is true. A retry gets the stored command. |

The brief's promises keep [their checks](promise-check.md#promises). `mutate` alters a recorded history in 26 ways, and
`test_promise_check.py` has short histories that fail exactly the expected checks. On the programs before the redesign, `safe_start`,
`catch_up`, `cursor` and `valve_barrier` failed without any mutation.

A copy that is put back file by file changes its anchor, so the pump noticed it and the first version never tested a
rollback. A loop device does: with it, the old pump stored a thief's readings and opened its valve.

## Findings

| Finding | Result |
| --- | --- |
| With no fault, a pump closed a first open 0.2 s after it ran. It took a status that was older than the open's report for the present one. | Fixed |
| A former pump showed the queued readings of a moved controller as `elsewhere`, without a holder. | Fixed: they are `unverified`. |
| Released versions store a revoked controller's position but drop its last readings, so the migration called 1 to 5 absent readings `complete`. | Fixed |
| A borrower got a controller's first valve status 0.2 s before the loan ended. It kept its queued open, and then showed `closed` instead of `unknown` for 1 to 6 s, while the owner had opened the valve. Seen once, on 65708e84 with seed 1006. | Fixed. A pump that lacks a controller's first report cannot resolve its move, and now doubts its position at every new table. A unit test with that trigger gave the same answer; the history itself was not repeated. |

The third came from an uncommitted variant that runs a released version under faults, upgrades every node, and continues.

## Errors of the checker

Each was traced in its history before the check changed.

| Reported | Cause | Change |
| --- | --- | --- |
| A false `open` position | A kill ended the opening between two samples. | A command in the inbox, or a restart, may explain it. |
| V3 for a close | A restored backup sends a close that was cancelled later, which is a [limit](../docs/limits.md). | V3 covers opens. |
| A gap in a controller's inbox | After a rollback, the pump tells it of acknowledged messages. | A gap needs a lost disk, and may not exceed the absent messages. |
| `outbox_full` too early | The restored outbox was full. | Its messages count. |
| A conflict without a change | A token without a version is valid only at its own pump. | Allowed |
| An acknowledgement before the reading | On an overloaded host, the client took 5 s to read a restored inbox again. | A restart lasts until the client has caught up. |
| Forwarding to a revoked pump | The delivery preceded the revocation. | Only later deliveries count. |
| R1 by send time | A request without a reply was dated when it was written, seconds before its acceptance. | Such a reading is not matched by time. |

## Runs

Each seed ran once, 5 to 15 at a time on 5 cores of a shared host. Odd `mixed` seeds had loop devices.

| Commit | Runs | Result |
| --- | --- | --- |
| 4d47e12d, e2d27114 | 60 `mixed` | 53 passed, and 6 showed errors of the checker. In seed 517 a former pump showed 101 queued readings as `elsewhere` at the new pump, and the controller then lost its disk. The new pump counted 97 as `missing`. The check now allows that hint. |
| 1907e4c0 | 18 `mixed`, and 11 of the six other kinds | Passed, one after the last correction above |
| 8d9eeae7, 05e91fae | 25 `mixed` | Passed |
| 65708e84 | 12 `mixed` | 11 passed, and one has the last finding above. |

The 54 of the second and third row also pass the [tighter checks](retired-tests.md) that a review asked for. Of 15 histories under `mutate`, one left a mutation
undetected, because a fault explained the three closes that it altered. It now alters all of them.

The runs have no power loss, since SIGKILL keeps unsynced writes. They send commands only through the local socket, no close with
`if_version` and no cancel with a `message_id`, and never have more than two unrevoked pumps.
