# The independent promise check

A model that had written none of the code listed the promises and wrote `tests/promise_check`,
which shares no code with `src/harness`. It then also wrote the fixes of round 1.

## Promises

This is the list for 0.4.0. The names are those that the checker prints. A mode in brackets is the only one that exercises the row.
[The invariants' entry](invariants-on-real-processes.md#checks) defines the checks of readings and valves. The rounds below use the names of their time.

| Source | Promise | Checks |
| --- | --- | --- |
| Brief | An acknowledgement follows durable storage, and the message survives any crash | `acknowledged_stored`; `durability` reads the inbox again after each restart |
| Brief | No duplicates; send order | `once_in_order`, `integrity`, `message_id` |
| Brief | A node never again accepts, forwards for or routes through a node that it knows is revoked | `revoked_excluded`, `revoked_forwarded`, `revoked_queued` |
| Brief | The thief does not get the new key | `key_withheld` |
| Brief | An epoch never falls | `epoch_monotonic`, per disk |
| Brief | Connected nodes adopt within 60 s of a revocation or heal | `adoption_deadline`, `key_agreement` |
| Brief | Traffic keeps flowing | `traffic_flows`, with the deadlines of `docs/reports.md` |
| Brief | Frames have at most 250 bytes | `frame_size`, from a scenario's report |
| Orders | Only the operator changes an epoch, and an altered order is refused | `orders_authentic` |
| Orders | A confirmed submit survives the death of its node. An isolated node confirms none. | `submit_confirmed`, `submit_survives`, `submit_available` (`orders`) |
| Orders | A lockout "Yes" is true, and comes once the faults end | `lockout_true`, `lockout_completes` |
| Orders | A node with an old or empty disk exchanges no new message with a revoked node. A pump that starts among a minority serves nobody, but closes valves. | `catch_up`, `safe_start` |
| Duty key | Its order locks out a thief like the root's, reaches a pump that has lost its disk, and can be taken over | The checks of the brief and of orders (`failover`) |
| Readings | An accepted message fails only after a lost disk or a revocation. A pump that lost its disk, or a successor, is refilled. | `no_loss`, `R5`, `reading_copied` |
| Readings | Coverage is true, and a loss raises an alarm | `R1`, `R2`, `coverage_stored`, `coverage_holder`, `loss_reported`, `false_alarm` |
| Readings | A cursor skips nothing, and a merged export has each reading once | `cursor`, `export`, `send_time` |
| Readings | A full disk, inbox or outbox refuses or delays, and loses nothing. So does a corrupt page header. | `traffic_flows`, `integrity`, `durability` (`capacity`, `headers`) |
| Moves | A moved controller reports to its new pump, in order and without loss, and obeys only that one | `move_applied`, and every check of messages |
| Valves | V1 to V4; an open keeps its expiry and duration; states and positions are true; a retry gets the stored command | `V1` to `V4`, `valve_*`, `request_id` |
| Failover | A dead pump's controllers report to a standby within 120 s. The standby closes their valves, also after their return, and the pump ends with every reading. | `failover`, `valve_closed`, `acknowledged_stored`, `R5` (`failover`) |
| Settings | Either end restores the other's lost disk, and every change arrives | `settings` (`failover`) |
| Farm status | Each pump shows every other one, with its key and exactly its open valves, once the faults end | `farm_status` |
| Programs | P1 to P4, also after a pause, a standby's close or a lost disk | `P1` to `P4` (`programs`) |
| Programs | The timetable is fixed, each result is true, a valve without a fault is watered, and a failure raises the alarm | `program_timetable`, `program_result`, `program_waters`, `program_ends`, `program_alarm` (`programs`) |
| Programs | The irrigation export has each opening, and an exact row has its times | `irrigation_export` (`programs`) |
| Updates | Only a signed image is installed, once on each disk, on a selected node, and with its valve closed | `update_authentic`, `update_once`, `update_selected`, `update_valve` (`updates`) |
| Updates | Every node catches up, a restart repeats at most 4 KiB, and the states and the pump's counts are true | `update_installed`, `update_durable`, `update_state`, `update_progress` (`updates`) |
| Updates | A revoked node gets no part of an image or activation | `update_withheld` (`updates`) |
| Interfaces | SIGKILL is safe at any instant, and a client can resume. The history and the report have their formats. | `availability`, `format`, `report` |

These promises have no check here. The last column names what covers them.

| Promise | Why not | Covered by |
| --- | --- | --- |
| Wraps, frames under stale or retired keys, nonce reuse, secrecy against a recording | Clients cannot see frames. | The simulator's checks in `docs/promises.md` |
| Power loss | SIGKILL keeps unsynced writes. | `tests/faults`, and the runs on several hosts below |
| The bootloader's swap, trial and revert; an update across protocol versions | Daemons have an installer instead. | `bootloader_test.cpp`, `test_firmware_update.py` |
| A duty key's limit, a stolen or cancelled one | The checker computes epochs from one key's orders. | `spec/duty_key.pml`, the fuzz target `duty`, `test_duty_key.py` |
| Programs across clock steps and daylight saving time; the daemon's `--max-open` | All processes share the host's clock. | `test_programs.py` |
| The ages, silent controllers and batteries of the farm's status; `pump_unreachable` | Only the final status is compared. | `test_farm_status.py` |
| MQTT, named tokens, alarm commands, retention | The runs use the socket and HTTP queries. | The black-box tests of the station |

## Method

- **Real processes.** 42 to 82 daemons in four rows, with two pumps. One controller in five belongs to
  the distant pump. For about 250 s: a 200-byte reading per controller every 2 s, and 4 commands and 2
  valve commands a second. A run has 66 to 97 kills, 41 to 76 pauses, old and empty disks on controllers and both
  pumps, a 60 s partition with a different revocation on each side, and two other orders. The seed
  selects the faults, but their timing does not repeat exactly.
- **Simulations.** `split_and_heal.toml`, 12 random seeds (without deadlines), and four scenarios written
  from the format's specification alone, which use all of its actions, attacks and profiles.
- **Real power losses.** The merged history of `host_power_loss.toml`: 600 processes on four hosts. It
  was recorded once, on an earlier build.
- **The checker itself.** 15 altered histories must each fail exactly the expected check.

Faults never pause in the real-process runs, so a message is in effect due 60 to 120 s after the last
one. The pumps' disk losses erase 42% to 81% of the valve outcomes; positions are still checked.

## Round 1: 2fdf023, then 43582cd

No safety or format violation. Defects found:

| Finding | Cause | Fix |
| --- | --- | --- |
| Seeds 101 to 103: a daemon paused for 15 s never adopted another key | After its 5 s timeout the medium kept the session marked as ended, so the node never reattached. The existing test let both sides time out. | 9caf91e |
| Seeds 101 and 102: controllers of the distant pump still had a backlog 180 s after the last fault | Relays with packets for opposite pumps refused each other until the 4-minute queue timeout. | 5277588: such a packet ignores backpressure after four reply timeouts. Six simulations went from 6,461-6,891 to all 7,680 readings acknowledged. `uneven_pumps.toml` has the same reading latencies. Both seeds then passed. |
| `split_and_heal.toml --seed 9001`: a command took 57 s, 113 s after the last fault | A path update listed a stale reverse path, which replaced the working one upstream. | 2b54cf7. The cause comes from a packet trace. Other commits had already made that seed pass, so the gain is not measured. |
| `cluster merge` reported `orders_authentic` | One host's clock was at least 37 ms behind. | b084183, bounded at 100 ms |
| The harness excused failed readings of any controller that had once lost its disk | The exemption did not end at the new disk's first acknowledgement. | 3458176 |

Errors of the checker: it took a second read of a restored inbox for a new delivery, and valve command
ids for unique across controllers. It also flagged a node that the harness's ground truth has cut off
in a random field; those two scenarios now use a grid.

## Round 2: de87254, new seeds

| Seed | Power | Nodes | Accepted messages | Slowest adoption | Latency p99 | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 201 | low | 66 | 9,342 | 1.5 s | 145 s | Passed |
| 202 | always on | 66 | 9,635 | 0.5 s | 56 s | Passed |
| 203 | low | 82 | 10,570 | 1.75 s | 206 s | **`traffic_flows` failed** |
| 204 | low | 66 | 8,875 | 1.75 s | 147 s | **`valve_closed` failed** |
| 205 | always on | 82 | 10,933 | 1.0 s | 67 s | Passed |
| 206 | low | 42 | 5,921 | 2.0 s | 73 s | Passed |

Adoption is sampled every 0.25 s. Latency includes the partition and the outages.

- **Seed 203, not fixed.** 13 readings of one controller of the distant pump were 6 to 10 s late. In low
  power such backlogs drain slowly: their median latency was 97 s, against 0.1 s for other readings.
- **Seed 204, probably a gap in the record.** One valve opened on a command that the record lacks. It was the
  last id of a pump boot that was killed, and the only such command in six runs. The recorder kept a
  valve command only once the pump had replied, so a kill between commit and reply explains it. Its
  expiry was not recorded, so this is an inference. The recorder now keeps every request. With it,
  seed 204 and seed 207 (always on) passed, but neither had an unanswered valve command.

The checker found no violation in 19 simulations or in the power-loss history. The harness's own
`traffic_flows` failed on `--random 7009`. On the second build of round 1, its delivery checks also
failed on the strips of `--random 9023` and `9024`; neither was traced. 9024 still fails on de87254,
with a median latency of 132 s.

## Round 3: 9660b10

A second checker, who had also written none of the product, listed the promises again and added the
six checks marked above, each with an altered history that must fail it. The recorder now repeats a
pump's last 50 commands after a restart and at the end, and submits an altered copy of each order. It
repeats only commands that had a reply. The check of a revoked controller's valve is rarely exercised:
among seeds 301 to 306, only 301 had a valve open at that moment.

| Seeds (nodes) | Power | Slowest adoption | Latency p99 | Result |
| --- | --- | --- | --- | --- |
| 301 (66), 303 (82), 304 (42), 306 (98), 307 (122), 308 (82), 310 (26) | low | 2.0 s | 50 to 80 s | Passed |
| 302 (66), 305 (82), 309 (30) | always on | 0.75 s | 50 to 60 s | Passed |

Two new scenarios are in `tests/promise_check/scenarios`. Both passed in `sim`, and
`three_way_partition.toml` in `cluster run`. `cluster run` refuses a corrupt disk, so the last event of
`strip_with_thief.toml` became an empty disk. On 5fbe1b1 that version passed in `cluster run`, both
passed on seeds 8111 to 8122 in `sim`, and `split_and_heal.toml` on seeds 8131 to 8133.

## Round 4: 00c2f42, new seeds

| Seed | Power | Nodes | Accepted messages | Kills | Pauses | Slowest adoption | Latency p99 | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 401 | low | 66 | 10,091 | 76 | 60 | 1.75 s | 78 s | Passed |
| 402 | always on | 66 | 9,240 | 73 | 62 | 0.75 s | 57 s | Passed |
| 403 | low | 122 | 16,207 | 143 | 111 | 1.75 s | 100 s | Passed |
| 404 | always on | 102 | 13,986 | 108 | 99 | 1.0 s | 58 s | Passed |
| 405 | low | 82 | 11,886 | 117 | 64 | 2.0 s | 87 s | Passed |
| 406 | low | 34 | 4,837 | 46 | 22 | 1.25 s | 62 s | Passed |
| 407 | always on | 42 | 6,069 | 63 | 47 | 0.5 s | 51 s | Passed |
| 408 | low | 98 | 12,772 | 97 | 63 | 2.25 s | 68 s | Passed |
| 409 | low | 50 | 6,765 | 63 | 33 | 2.75 s | 67 s | Passed |
| 410 | always on | 82 | 11,110 | 106 | 69 | 1.0 s | 64 s | Passed |

Neither this checker nor the harness found a violation in these scenarios. The figures are the slowest
adoption.

| Scenario | Nodes | `sim`, seeds 4001 to 4003 | `cluster run`, seed 4001 |
| --- | --- | --- | --- |
| `split_and_heal.toml` | 1,000 | 2.0 s | 2.0 s |
| `three_way_partition.toml` | 240 | 3.5 s | 2.5 s |
| `strip_with_thief.toml` | 300 | 1.75 s | 1.75 s |

No seed of rounds 3 and 4 was run twice on one back end. The slow drain of seed 203 did not recur on
these seeds: with 66 to 82 nodes in low power, the latency p99 fell from 145-206 s to 65-87 s. Seed 203
itself was not repeated.

These runs do not cover a revoked pump, a full disk, a controller's full inbox or overload. SIGKILL
keeps unsynced writes, so only the simulations cover power loss.

## Round 5: cf1365d, with new fault schedules

A third checker, who had written none of the product, listed the promises again and found these gaps.

| Gap | Change |
| --- | --- |
| Both pumps lose disks in every run. That exempted most commands from `no_loss` and `traffic_flows`, and most valve outcomes. | `--faults relays` and `--faults headers` lose no disk. |
| `no_loss` excused a sender that had ever lost a disk, and ignored the state `unknown`. | Only a loss after the send counts, and `unknown` is a failure. |
| `durability` checked only a controller's last message. | It checks the last 50. |
| Nothing checked the messages already queued for a revoked node. | `revoked_queued`, `revoked_forwarded` |
| No real process had a corrupt disk. | A restart can change one byte in half or all of the intact page headers. |
| In the dense strip, a search finds the way around any lost relay. | The lattice of `--faults relays`, and `relays_around_holes.toml` |

- **`--faults relays`.** 63 nodes on the edges of 3 by 2 blocks, with a reading every 30 s. It kills a
  relay and sends commands to the controllers behind it, revokes one of those or the relay, restarts
  a pump with commands in flight, and rotates three times while restarted controllers with 40 queued
  readings open sessions. Every restart corrupts headers.
- **`--faults headers`.** 7 nodes with 10 readings a second each, so that the message logs wrap, and
  about 175 rotations. Every restart corrupts headers.
- **`--faults disks`** is the earlier schedule, in which some restarts now corrupt headers.

Controls show that the hazards occur and that the checks detect them:

| Control | Result |
| --- | --- |
| A daemon built without `recover_damaged_pages()`, seed 606, `relays` | 296 `no_loss`, 33 `durability`, 28 `epoch_monotonic` and 23 `revoked_excluded` violations |
| A daemon that logs each tunneled copy, seed 605, `relays` | 304 copies, and no violation |
| Four altered histories of seed 603, one for each new or stricter check | Each fails that check |

Early messages are not counted: a client cannot tell them from others.

| Faults | Low power: seeds (nodes) | Always on | Accepted messages | Kills | Corrupt headers | Slowest adoption | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `disks` | 601 (66), 614 (98), 617 (42), 620 (66) | 602 (66), 618 (82) | 59,436 | 642 | 1,192 | 1.75 s | Passed |
| `relays` | 603, 609, 616 | 604, 610 | 13,460 | 160 | 572 | 14.75 s | Passed |
| `headers` | 607, 615 | 608, 619 | 44,577 | 515 | 2,337 | 1.75 s | Passed |

The simulator ran `relays_around_holes.toml` (seeds 611 to 613), the two other scenarios of this
directory and `split_and_heal.toml` (621, 622), and `--random` 60601 to 60630. This checker found no
violation; it applies no deadlines to random fields. **The harness's `traffic_flows` failed on
`--random 60625`**, a 35 km strip on `oqpsk-250k` in low power: 11 messages were late, the slowest
took 169 s, and all were delivered.

## Round 6: 70daacf, new seeds

| Faults | Low power: seeds (nodes) | Always on | Accepted messages | Kills | Corrupt headers | Slowest adoption | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `disks` | 701 (66), 703 (122), 705 (82), 706 (34), 708 (98) | 702 (66), 704 (102), 707 (42) | 86,484 | 892 | 1,642 | 3.5 s | Passed |
| `relays` | 713, 715, 716, 717 | 712, 714, 718 | 18,777 | 224 | 783 | 20.5 s | Passed |
| `headers` | 721, 723 | 722, 724 | 46,716 | 516 | 2,382 | 7.0 s | Passed |

Other jobs raised the host's load above 50 on 32 cores during most of these runs. The slowest reading
took 210 s (seed 703), across a partition and two lost disks of its pump. In `relays`, the slowest
message took 50 s. The checker does not know the lattice, so its adoption times there may include time
for which stopped and revoked relays cut a node off.

| Scenario | `sim`, seeds 731 to 733 | `cluster run`, seed 731 |
| --- | --- | --- |
| `split_and_heal.toml` | Passed, 1.75 s | Passed, 1.5 s |
| `strip_with_thief.toml` | Passed, 2.25 s | Passed, 4.0 s |
| `relays_around_holes.toml` | Passed, 2.0 s | Passed, 1.0 s |
| `three_way_partition.toml` | Passed, 2.5 s | **A duplicate delivery**, 2.0 s |

The figures are the slowest adoption. `--random` 60701 to 60760 passed both checkers.

- **The duplicate is a defect of the cluster harness.** Both checkers reported one command twice at
  node 56, which had a snapshot, a restart, a delivery and then a restore. The restored node did not
  know its client's boot, so it resumed the inbox at cursor 0, as `docs/local-socket.md` allows. The
  harness recorded that second read as a delivery. The node had no route yet, and its flash holds the
  command once. `restore_after_restart.toml` reproduces it with two nodes in `cluster run`, and passes
  in `sim`. The check was not relaxed. The harness's client now returns to its last cursor of the
  snapshot's boot; the node is unchanged.
- **Seed 711 (`relays`, low power) ended after 141 s with an exception in the recorder.** It chose a
  relay 2 s after a pump's restart, which withdraws every route for about that long. The partial
  history violates only `valve_outcome`, because outcomes are read at the end. The recorder now waits
  up to 30 s for a route. Seed 711 was not repeated; 717 and 718 ran with the change.
- **An unrevoked insider delays the final key.** In `split_and_heal.toml`, one side does not know that
  its thief is revoked until the heal, and replaces its key repeatedly. The report's `adoption_s` for
  the first order was 64.6, 26.7 and 8.7 s in `sim` and 21.4 s in `cluster run`. Every node had a key
  for the new state within 1.3 s, which is what both checkers hold to the 60 s deadline.

Real processes still do not cover a full disk, a full inbox, overload or power loss, and the key and
order logs do not wrap in `headers`.

## Round 7: 6560473 and 48693de, new seeds

A further checker, who had written none of the product, first [reviewed the changes](test-reviews.md#changes-from-06a17fe-to-48693de)
and proposed two storage patches, which 6560473 and 48693de contain. The second commit differs from the
first only in the recovery of damaged pages.

| Commit | Faults | Low power: seeds (nodes) | Always on | Accepted messages | Kills | Corrupt headers | Slowest adoption | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6560473 | `disks` | 801 (66), 803 (122), 805 (42) | 802 (66), 804 (102) | 59,639 | 604 | 1,138 | 2.25 s | Passed |
| 6560473 | `relays` | 811, 813 | 812 | 8,029 | 96 | 332 | 14.25 s | Passed |
| 6560473 | `headers` | 821 | 822 | 21,971 | 255 | 1,215 | 2.0 s | Passed |
| 48693de | `disks` | 806 (66), 808 (98), 810 (82) | 807 (82), 809 (42) | 51,052 | 536 | 935 | 2.75 s | Passed |
| 48693de | `relays` | 815, 816 | 814 | 7,841 | 96 | 345 | 6.75 s | Passed |
| 48693de | `headers` | 823, 825 | 824, 826 | 48,575 | 519 | 2,460 | 1.75 s | Passed |

The slowest message took 188 s in `disks` (seed 801), and at most 38 s in the other schedules. No seed
was run twice on one commit and back end.

`split_and_heal.toml` passed both checkers on seeds 831 to 833, in `sim` on both commits, and in
`cluster run` (831 on 6560473, the others on 48693de). The slowest adoption was 5.0 s in `sim` and 3.0 s
on real processes. As in round 6, the unrevoked insider delayed the final key: the first order's
`adoption_s` was 66.9, 23.5 and 11.5 s in `sim`, and 69.8, 40.6 and 13.1 s on real processes.

### Pacing on real processes

Each field ran once in `cluster run` on `oqpsk-250k`, and once with a daemon whose `find_share()` returns
nothing. The figures are the median and the slowest reading. Every reading arrived once and in order.

| Field, seed | Daemon | Light pump | Overloaded pumps | `traffic_flows` |
| --- | --- | --- | --- | --- |
| `overload_beside_light_pump.toml` (two pumps, low power), 842 | Paced | 0.2 s, 4.6 s | 104 s, 244 s | Passed |
| | Not paced | 0.6 s, 14.8 s | 19 s, 118 s | Passed |
| `light_pump_behind_two_overloads.toml` (three pumps, always on), 843 | Paced | 29 s, 74 s | 94 s and 31 s, 194 s | **Failed** |
| | Not paced | 61 s, 129 s | 42 s and 38 s, 145 s | **Failed** |
| An 8 x 6 grid (two pumps, always on), 841, on 6560473 | Paced | 0.7 s, 6.3 s | 21 s, 99 s | Passed |
| | Not paced | 0.6 s, 6.0 s | 19 s, 119 s | Passed |

- **Pacing acts outside the simulator, and has a cost.** On the first field it doubled the overloaded
  pump's slowest latency, although the light pump met its deadlines without it. On the grid it had no
  visible effect.
- **The failure is not fixed.** That field was chosen, from 18 tried in `sim`, as the only one that
  failed without pacing. In `sim` it fails on 2 of 5 seeds with pacing (slowest light reading 22 to 68 s)
  and on all 5 without (101 to 143 s). In the real run, about half of the overloaded pumps' controllers
  fell from 3.8 readings a second to under 0.5, and the others, mostly the more distant, took the freed
  airtime. Those pumps still received about 60 readings a second, and the light one 14 to 20 of the 23
  offered. The history does not show whether the fast controllers lacked the report or saw no queueing.

Real processes still do not cover a full disk, a full inbox or power loss. They corrupt one byte of a
header, so headers that look discarded are tested only in the store.

## Round 8: e32aa19, new seeds

A further checker, who had written none of the product, ran this round and
[reviewed the changes](test-reviews.md#changes-from-eb3f5fe-to-e32aa19-and-the-two-storage-patches).
No seed was run twice on one back end.

| Faults | Low power: seeds (nodes) | Always on | Accepted messages | Kills | Corrupt headers | Slowest adoption | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `disks` | 851 (66), 853 (98) | 852 (66), 854 (42) | 38,179 | 417 | 781 | 1.25 s | Passed |
| `relays` | 861, 863 | 862, 864 | 10,372 | 128 | 429 | 16.75 s | Passed |
| `headers` | 871, 873 | 872, 874 | 44,275 | 516 | 2,369 | 2.75 s | Passed |

The slowest message took 135 s in `disks` (seed 851), and at most 38 s in the other schedules.

| `split_and_heal.toml` | Harness | This checker, and its slowest adoption |
| --- | --- | --- |
| 881, `sim` and `cluster run` | Passed | Passed, 1.25 s |
| 882, `sim` | Passed | Passed, 58.0 s |
| 882, `cluster run` | Passed | **`adoption_deadline` at node 140** |

**The two checkers disagree on whether node 140 was connected.** It is 9 m from the partition's boundary.
Its nearest nodes on its side are 226 m and 305 m away, at a range of 268 m. The harness derives usable
links from signal levels, finds no path, and excludes the node in both back ends. This checker has no
signal levels and assumes that each side is connected, so it cannot confirm that. In `sim`, the node
received the order after 58 s. On real processes it received it only after the heal, within 0.4 s.
The 582 eligible nodes adopted within 1.1 s. The check was not relaxed.

### Pacing

**Round 7's failure is fixed.** `light_pump_behind_two_overloads.toml` passed the harness in `cluster run`
on seeds 843 (the one that failed), 252, 891 and 892. The light pump's median reading took 0.2 to 0.3 s
and its slowest 15 to 22 s, against 29 s and 74 s before. The overloaded pumps' medians were 97 to 133 s.
This checker passes all four with `--no-deadlines`. Three were first checked without that option, and
it reported the overloaded pumps' readings as late.

Each change was then removed alone, in `sim` on seeds 901 to 920:

| Build | Failed runs | Slowest light reading | Median at pump 1 | Median at pump 3 |
| --- | --- | --- | --- | --- |
| e32aa19 | 0 | 7 to 37 s | 81 to 117 s | 120 to 154 s |
| Without the route updates to busy neighbours | 5 | 8 to 122 s | | |
| With the earlier pacer, without the cap at one share | 0 | 11 to 35 s | 58 to 111 s | 86 to 126 s |

**Open: the cap delays a pump that is within its capacity.** A share assumes that all of a pump's
controllers send equally often. In `few_senders_beside_delayed_pump.toml`, 3 of 60 controllers offer a
fifth of their pump's capacity, and the other pump is paused for 10 s. On 9 of seeds 1 to 20, they then
yield on an idle channel, and their slowest reading takes 127 to 135 s. With the earlier pacer it takes
55 to 60 s. The other seeds take 10 s. Nothing is lost, and a client that sends less than once in 10 s is
never paced. The harness passes the scenario, because it counts stopped controllers in a pump's load.
The cap gains nothing on the field above; its gain on other fields was not measured here.

## Round 9: c5bf38e, new seeds

This commit lets a controller yield only while its own pump is delayed too. The checker had written none
of the product. Each real run was made once, all eight at the same time.

| Faults | Seeds: low power, always on | Accepted messages | Kills | Corrupt headers | Slowest adoption | Slowest message | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `disks` | 901, 902 | 19,059 | 176 | 346 | 1.5 s | 141 s | Passed |
| `relays` | 903, 904 | 5,265 | 64 | 213 | 3.75 s | 28 s | Passed |
| `headers` | 905, 906 | 21,557 | 249 | 1,172 | 1.0 s | 35 s | Passed |

Both scenarios passed the harness and this checker in `cluster run`:

- **`split_and_heal.toml`, seed 931.** The harness reports 33.8 s for the first order. That side reached
  the epoch in 0.7 s, and replaced its key within that epoch after 1 s and after 33 s. The history does
  not show why; the scenario's thief offers competing keys. This checker times epochs and reports 1.5 s.
- **`light_pump_behind_two_overloads.toml`, seed 932,** checked with `--no-deadlines`. The light pump's
  median reading took 0.9 s and its slowest 23 s. The overloaded pumps' medians were 121 s and 163 s.
  In `sim` on seeds 21 to 40, all runs pass, and the slowest light reading is 31 s before and after the commit.

### Pacing

`few_senders_beside_delayed_pump.toml` in `sim` on seeds 21 to 40, with the nodes of its `pause` and
`resume` events varied. The harness passes every run, and nothing is lost.

| Paused for 10 s | Build | Runs with a reading slower than 11 s | Slowest reading |
| --- | --- | --- | --- |
| Pump 1, as committed | e32aa19 | 5 | 134 s |
| Pump 1, as committed | c5bf38e | 0 | 10.0 s |
| Pump 2 | c5bf38e | 0 | 10.1 s |
| Both pumps | e32aa19 | 11 | 144 s |
| Both pumps | c5bf38e | **9** | **144 s** |
| Both pumps, without the 57 stopped controllers in the field | c5bf38e | 0 | 10.1 s |

**Round 8's case is fixed,** and this checker passes all 20 runs with deadlines.

**Open: an outage of both pumps has the same effect as before.** It delays both, which satisfies the new
condition although neither is overloaded. The 3 senders then yield on an idle channel, and this checker
reports 325 to 352 late readings (`traffic_flows`) in each of the 9 runs. It needs clients that send more
than their share, while most of the pump's controllers send little or nothing.

**No test covers the new condition.** The commit adds none, and the harness passes the scenario with
either build. A test would have to assert the slowest reading.

## Round 10: 404f250, after the rewrite for 0.2.0

The link layer, medium access, congestion control, dissemination and valves had been rewritten, and
moves, submit confirmation and the lockout answer were new. The checker had written none of the product.

### Changes to the checker

- **`--faults orders`** has four episodes. It kills a node and the neighbours that it names as soon as
  `submit` returns, restarts each neighbour without links, and gives the node an empty disk. It submits
  to an isolated node. It moves a third of the controllers away from a dead pump, and moves them while
  some of them and a pump restart. Movable controllers get no commands, so a move exempts nothing.
- **Every run** asks both pumps for the lockout answer in a loop, and records each submit's reply.

The unchanged checker ran first. It failed 14 runs on two behaviours that the docs now specify
otherwise. Both checks were replaced, and the same histories then passed.

| Behaviour | Earlier check | Replacement |
| --- | --- | --- |
| A close cancels queued opens (10 runs) | Every command ends as `applied` or `expired` | `cancelled` needs a close sent while the open was queued, and explains no open valve. A close must end as `applied`. |
| Readings wait for a revoked pump's successor (4 runs) | The controller refuses or fails them | The revoked pump stores none that was sent later, and the controller takes no receipt from it. A successor must hold every acknowledged reading. |

Nine altered histories each failed the expected new or replaced check.

### Results

| Faults | Seeds | Accepted messages | Kills | Slowest adoption | Result |
| --- | --- | --- | --- | --- | --- |
| `disks` | 1001 to 1007, 1091 to 1094 | 114,366 | 1,216 | 3.0 s | Passed |
| `relays` | 1011 to 1015, 1095 | 15,720 | 192 | 14.0 s | Passed |
| `headers` | 1021 to 1023, 1096 | 41,966 | 500 | 2.75 s | Passed |
| `orders` | 1071 to 1076, 1081 to 1086 | 91,283 | 432 | 1.75 s | Passed, apart from the finding below |

Seeds 1005 and 1014 ran always on, and the others in low power, on 42 to 122 nodes in the strips.

**Finding: a client misses acknowledgements after a move.** The first `orders` run (seed 1, 26 nodes)
failed `traffic_flows` for 51 readings, which were all delivered. The `settled` event named the
controller's current pump, so a client that matches it on the destination and id of its `send` never saw
them settle. `docs/pumps.md` says that such clients need no change. To look for other defects, the
`orders` runs of this round used an uncommitted client that ignores the destination.

Both checkers passed `split_and_heal.toml` (seeds 882 and 1041 to 1043 in `sim`, 882 and 1041 on real
processes) and this directory's scenarios (79 runs in `sim`, 5 on real processes). The real runs shared
their hosts, and the medium lagged by up to 0.7 s. The unrevoked insider again delayed the first order's final key, to
at most 59.9 s; every eligible node had a key for that state within 1.1 s.

`host_power_loss.toml` (seed 1062) ran on four hosts and passed both checkers, with all 7,818 readings and
325 commands acknowledged. Pump 1's host lost power as an order had reached 2 nodes, and a host of
relays as one had reached 390 of 600. These are the times of the hosts' last records, up to 0.3 s before the
loss. Seed 1061 could not be merged, because the launch script gave the hosts two different start times.

### The three open findings

| Finding | Recheck | Result |
| --- | --- | --- |
| Few senders are paced after both pumps pause | Seeds 21 to 40 and 1051 to 1060 in `sim`, with one and with both pumps paused; seed 21 on real processes | Fixed. The slowest reading takes 10.2 s in `sim` and 13.8 s on real processes, against 144 s. |
| A power loss and then header damage lose the key | Power is cut at each operation of `save_key()`, with three tears, and each page header is then damaged in five ways | Fixed. 0 of 129,600 cases over 480 epochs lose the key. On ea10695, 86 of the 10,545 cases around page boundaries do. |
| Is node 140 connected on seed 882 of `split_and_heal.toml`? | Its signal levels, printed from the radio model | The harness was right. Its best link on its side has 8.1 dB inbound and 6.1 dB outbound, and a usable one needs 8 dB in both. This checker's slowest adoption was 40.75 s in `sim` and 6.5 s on real processes; it can still fail on that seed. |

### Repeated on 1a752b0

Twenty fault runs (seeds 1101 to 1135, 165,981 messages, 1,535 kills) passed, with the same uncommitted
client. So did 71 scenario runs in `sim`, 7 on real processes, and a power loss of pump 2's host and of
the host that takes the orders (seed 1161).

## Round 11: 90935b5, new seeds

This commit fixes round 10's finding: a controller's `send` result and `settled` event name the
identity's pump, and a new `receiver` field names the current one. Changing the core's observer instead
would have been one line, but the harness needs to know which pump acknowledged. The checker wrote this
fix. These runs use the committed client, which matches on the destination.

| Faults | Seeds | Accepted messages | Kills | Slowest adoption | Result |
| --- | --- | --- | --- | --- | --- |
| `disks` | 1201 to 1207, 1301 to 1307 | 154,243 | 1,577 | 2.5 s | Passed |
| `relays` | 1211 to 1215, 1311 to 1315 | 26,342 | 320 | 13.0 s | Passed |
| `headers` | 1221 to 1223, 1321 to 1323 | 66,592 | 772 | 3.5 s | Passed |
| `orders` | 1231 to 1235, 1331 to 1335 | 95,000 | 360 | 1.5 s | Passed |

Seeds that end in 05, 14 and 34 ran always on. The runs have 1,221 confirmed submits, 80 moves and 4,941
answers of "Yes".

- **Real processes.** Both checkers passed `split_and_heal.toml` (seeds 882, 1241 and 1341; slowest
  adoption 4.0 s) and 8 other scenario runs. With both pumps paused, the few senders' slowest reading
  took 14.8 s.
- **Power loss.** Seeds 1261 and 1361 passed both checkers on four hosts, and all 16,304 messages between
  honest nodes were acknowledged. A pump's host lost power as an order had reached 74 and 600 nodes, and a
  host of relays at 572 and 65.
- **Simulations.** The harness passed all 71 runs, which include `pump_lent.toml` and `pump_replaced.toml`
  reduced to 400 nodes on 2,450 m by 2,450 m. **This checker failed two,** and was not relaxed.

| Run | Check | Cause |
| --- | --- | --- |
| `split_and_heal.toml`, seed 1243 | `traffic_flows`: 40 messages | Those examined are commands for node 316, which has no usable link: its best has 7.4 and 6.6 dB. It has a route at times, so this checker takes it for connected. The report lists one unreachable node. |
| `pump_lent.toml`, seed 1243 | `no_loss`: one command failed | The new pump accepted it 32 ms before it adopted the move, and failed it explicitly 0.4 s later. The harness exempts this. `docs/pumps.md` named only the previous pump's commands, and now names these too. The mechanism was not traced. |

Real processes in these rounds do not cover a full disk, a full inbox, overload, a revoked pump's successor,
blocks, `valve cancel`, or valves across a move.

### Repeated on af022c4

Two more changes to the core followed, to probe beacons and to the duty cycle of busy relays.

| Runs | Result |
| --- | --- |
| 20 fault runs, seeds 1401 to 1435: 162,401 messages, 1,584 kills, 606 confirmed submits, 40 moves, 2,179 answers of "Yes" | Passed; slowest adoption 4.25 s |
| `split_and_heal.toml`: 882 and 1441 to 1443 in `sim`, 882 and 1441 on real processes | Both checkers passed. The insider delayed the final key by up to 54.6 s. |
| Power loss on four hosts, seed 1461: pump 1's as an order had reached 54 nodes, and relays' at 598 | Both passed; all 8,155 messages between honest nodes were acknowledged |
| 5 other scenario runs on real processes, and 67 in `sim` | The harness passed all. This checker's `no_loss` failed on the reduced `pump_lent.toml`, seed 1441: the previous pump failed a queued command, as documented. The check has no exemption for moves. |
| The key sweep around page boundaries | 0 of 7,560 cases lose the key |

e7fdd4a then added retries of orders that the flash refused. It got only one run of 120 s for each
schedule (seeds 1501 to 1504, 13,916 messages, 159 kills). They passed, but none makes a flash refuse a write.

## Round 12: full stores, overload, moves and a successor

The checker had written none of the product. It first
[tightened round 10's two replaced checks](test-reviews.md#the-replaced-checks-of-round-10-and-seed-932858),
and then added two schedules for what real processes had not covered.

- **`--faults capacity`.** A file size limit makes all or some writes of a pump or of three controllers fail,
  while a close and an order arrive, and some of them are killed in that state. An unread inbox gets 200
  commands and then a close. Three controllers and a pump are each offered 1,500 messages at once, during
  an order and a kill.
- **`--faults pumps`.** Controllers with open valves and commands in flight move and return, singly and as
  a dead pump's loan. Queued commands are cancelled. A pump is then revoked and keeps running, and its
  successor is killed three times during the refill.
- **Every run** ends by comparing each pump's valve positions with the controllers'.

### Findings

| Runs | Finding | Result |
| --- | --- | --- |
| 8 of 8 `capacity`, seeds 1706 to 1767 | After a close that its disk had refused, the pump showed the closed valve as `open` for the rest of the hour. | Fixed in ab6def2 |
| `orders`, seed 1745 | The same after the controller had lost its disk | Fixed in ab6def2 |
| 6 of 8 `pumps`, seeds 1613 to 1674 | A valve command that was acknowledged just before a move stayed `stored`, because its report went to the other pump. | Fixed in ab6def2: it becomes `unknown`. |
| `disks`, seed 1741 | A restored pump showed `opening` at the end of the run. | Not traced. It has not recurred since ab6def2. |
| 8 of 8 `pumps` | A pump acknowledges the readings of borrowed controllers, they return, and it is then revoked. Those readings reach no honest pump, although the controllers still hold them. The same follows if it loses its disk. | Fixed for a revocation in 3639078, and exempt until then. **Not fixed for a lost disk.** |
| `pumps`, seed 1673 | A command for a borrowed controller stays queued if the loan ends before the pump has heard that controller. | Fixed in 3639078. The check still exempts a command that is sent after the order that ends the loan. |
| 2 of 9 `capacity` | An outbox that settles while it fills refused at 1,236 readings; the docs said at least 1,240. | The docs now give 1,150 for that case. |
| Power loss on four hosts, seed 1661 | `cluster merge` corrected a send by 11 ms, past the node's previous one. | Fixed in afb5ceb |
| A review of 55bec33 | A node whose flash had refused a large order took a key for its older state after 15 s. | Withdrawn in b7ffcc8 |

28 runs of all six schedules on 5e37a01 (seeds 1821 to 1854) and 160 simulations then showed three errors of the
checker and no further defect. It took a valve for open whose duration had ended after the last sample. On
`--random 189839`, it expected a revocation to outlive the loss of every disk, and the report to count
readings that only a stolen pump had read.

### Repeated on 861918b

Each run was made once, 14 at a time on an 8-core host, with 34 to 66 nodes in the strips. Seeds that are multiples
of 5 ran always on.

| Faults | Seeds | Accepted messages | Kills | Slowest adoption | Result |
| --- | --- | --- | --- | --- | --- |
| `capacity` | 1951, 1952, 1971, 1972 | 74,466 | 42 | 1.5 s | Passed |
| `disks` | 1941, 1942, 1943, 1944, 1961, 1962, 1963, 1964 | 47,249 | 613 | 3.5 s | Passed |
| `headers` | 1947, 1948, 1967, 1968 | 37,945 | 424 | 2.5 s | Passed |
| `orders` | 1949, 1950, 1969, 1970 | 27,977 | 126 | 2.0 s | Passed |
| `pumps` | 1953, 1954, 1973, 1974 | 23,271 | 176 | 1.25 s | **`valve_outcome` failed on 1974** |
| `relays` | 1945, 1946, 1965, 1966 | 8,157 | 96 | 4.5 s | Passed |

**Seed 1974 is an error of the check.** A borrowed controller left 1.6 s after an open and never returned. Its
pump showed the command as `stored` and the valve as `unknown`, which is true and as documented. The check now
allows `stored` only in that case.

- **Power loss, seed 1961.** Each of the four hosts lost power once while an order was spreading: pump 1's when it
  had reached 217 nodes, one of relays at 173, pump 2's at 564, and the one that takes the orders at 166. Both
  checkers passed, and all 8,435 readings and 313 commands were acknowledged.
- **Scenarios.** Both checkers passed `split_and_heal.toml`, `three_way_partition.toml` and `strip_with_thief.toml`
  on real processes (seed 1991), 40 runs of ten scenarios in `sim` (seeds 1996 to 1999), and 120 random seeds.

### Repeated on 9b10d56

This follows the backfill of 3639078. The check now requires a revoked borrower's readings at an honest pump. It and
the harness allow them to be unordered if a former pump is stolen, or after 8 moves. Seed 2051 has 157 such readings.

| Faults | Runs among seeds 2001 to 2074 | Accepted messages | Kills | Slowest adoption | Result |
| --- | --- | --- | --- | --- | --- |
| `capacity` | 3 | 49,250 | 28 | 2.0 s | Passed |
| `disks` | 6 | 33,790 | 414 | 1.75 s | Passed |
| `headers` | 3 | 26,337 | 304 | 1.75 s | Passed |
| `orders` | 6 | 38,369 | 171 | 1.5 s | Passed |
| `pumps` | 21 | 131,800 | 924 | 2.5 s | **`traffic_flows` failed on 2051** |
| `relays` | 3 | 6,262 | 72 | 1.5 s | Passed |

**Seed 2051 is an error of the check.** A pump was killed 6 ms after a request, between its commit and its reply.
The command was delivered once, but the client had no id with which to see it settle. Such a send no longer needs an
acknowledgement. The corrections since 861918b were accepted in a second review, by an author of the routing layer.

- **Power loss, seed 2061.** The four hosts lost power when an order had reached 105, 13, 450 and 124 nodes. Both
  checkers passed, and all 8,404 readings and 369 commands were acknowledged.
- **Simulations.** Both checkers passed 30 scenario runs and 300 random seeds.
- **Open: a former borrower that loses its disk.** In an uncommitted variant of `pumps`, restarts also use old and empty
  disks (seeds 2081 to 2088). Three runs failed `pump_refill` for 5 to 20 readings, all acknowledged by a borrower that
  then lost its disk. No other check failed. `docs/pumps.md` says to lend the controllers again or to replace the pump;
  nothing does so automatically.

c5c59f8 then bounded route requests. It got one run of each schedule on one host (seeds 2101 to 2106, 39,345
messages, 284 kills), and all passed.

Real processes still do not cover blocks, the station's HTTP and MQTT interfaces under these faults, orders of several
chunks on a failing disk, or valves across a real power loss. A full disk is a file size limit, not ENOSPC.

## Round 13: 0.4.0

The checker had written none of the product. It added `--faults programs` and `--faults updates`, and a final comparison of the farm's status in every run.
Short histories in `test_promise_check.py` fail each check of programs and updates. A program's opens have no request that a client sees, so their valves have their own samples and checks.

### Findings

| Finding | How | Result |
| --- | --- | --- |
| While `lockout` was polled on a farm of up to three pumps, the others' status froze, and was dated "0 s ago". It omitted open valves. | `farm_status`, in 9 runs on 7bdac88d; then by hand, without a fault | Fixed in 433fb410 |
| A successor pump served a thief in its first week, although its farm was not new. | By hand, in the review of a limit | Fixed in 086f3ae2 |
| After a rollback that the pump could not notice, a program opened valves whose close was `applied`. | `P4`, seed 3414 | Fixed in 8958467b |
| After such a rollback, a run kept `missed` for valves that it had watered. | `program_result`, seed 3416 | Fixed in 3057f728 |

The last two needed `--loop-disks`, and an uncommitted variant of `programs` whose rare fault is always the rollback past the operator's closes.

### Runs

Each seed ran once, 6 to 11 at a time on 4 cores of a host with a load of 55 to 135. The strips had 18 or 34 nodes, and the older modes 60 or 120 s of faults.

| Commit | Runs | Result |
| --- | --- | --- |
| ee3de493 | 29, of all ten modes | 28 passed. Seed 3021 is an error of the checker. |
| 7bdac88d | 19 | 5 passed, and 9 show the frozen status. The others show errors of the checker. |
| 433fb410 | 16 | Passed |
| e3ba3dee | 6 with loop devices, and 5 of the variant | 8 passed, and 2 show the last findings. Seed 3401 is an error of the checker. |
| 3dd5f031 | 18, of all modes | 16 passed. Seed 3512 is an error of the checker, and 3508 is below. |
| 460ad7dc | 19, of all modes | Passed |
| 8958467b | 12, of all modes, and 8 of the variant | 18 passed. Seeds 3711 and 3721 are below. |
| 3057f728 | One each of `mixed`, `programs` and `updates`, and 3 of the variant | 5 passed. Seed 3803 is below. |

| Seed | Reported | Cause | Change |
| --- | --- | --- | --- |
| 3021 | An altered duty order was refused with another code. | The altered id was above the delegation's last. | It stays within the delegation. |
| 3101, 3105 | An exception | The recorder overwrote the cluster's site list through a link. | It replaces the file in one step. |
| 3102, 3512 | A run did not end. | It had more batches than the recorder expected; it was paused before its start. | The recorder reads the run's end, and pauses later. |
| 3104, 3106, 3108 | A reading was read late or never, or a request had no reply. | Each preceded a pump's kill, which was recorded only once `cluster stop` had returned. That delay is inferred. | A kill counts from its signal. |
| 3401 | An unordered reading | An old controller disk offered it to a pump that, after a move, had only later ones. The manual specifies that. | A move is a second cause beside the lost disk. |
| 3508 | 110 readings were read 2.0 to 2.3 s after their acknowledgement. | All were stored. The limit of 2 s is for the recorder's own delay, and this was during an overload on a busy host. | None |
| 3711 | A program opened a valve after a close. | The close was never delivered, and a rollback removed it. That is a [limit](../docs/limits.md). The open was queued before the pump knew of the loss, and ran 2 s after the run had ended. | Such a close is exempt. |
| 3721 | A standby showed `open` at the end. | The controller had lost its disk, so it never told the standby of its return. The position was dated 90 s earlier, and the manual allows 130 s. By hand, it then became `unknown`. | None |
| 3803 | A final result changed from `missed` to `unknown`. | That is the last finding's fix. The run shows `missed` until the refill reveals the rollback. | That change is allowed after a lost disk. |

### Other checks

- **Duty keys.** An uncommitted random walk ran delegations, cancellations, duty and root orders, moves, cuts and empty disks on 15 processes. After each heal, every confirmed id had to be revoked
  everywhere, with "Yes" at each pump, and after a take-over the key had to be final. All 9 walks passed on 9a3f6d72. On the programs before it, 2 of 4 lost an order.
- **Fuzzing.** The serial line, station commands, update and duty key files, and the pump's stored records had no target, and `node` had no update flash. Those and the targets since 4c7dd4c, with `wire`, each ran for 150 s
  without a finding. `node`, `duty` and `assignment` reached only 1,400 to 8,500 inputs. The station's own JSON files and the MQTT topic still have no target.
- **ThreadSanitizer** reported nothing on d0bb1447, in 102 black-box tests of the daemon and the station, and in a rotation of 5,000 simulated nodes on 3 threads. Four of those tests
  failed for the build: three lacked the library that offsets the clock, and one limits the resident memory.

## Narrowing the exemptions

An audit listed the exemptions that are wider than their reason. Each narrowing of `tests/promise_check` has a history in `test_promise_check.py` for which the old check missed the violation. The exceptions are the two marked *.

| Exemption | Now |
| --- | --- |
| An open may begin 30 s after a close or a pause. | 5 s, unless a pause of a node or a partition has just ended, or for a program's pause its station has just started |
| A lost pump disk at any time excuses a missing run*, a stuck result, a dry valve and the alarm. Any pump's loss excuses a missing row of the export. | The loss must be that pump's, and precede the run's first minute, follow the last report, or precede the batch's end. It excuses no false alarm. |
| `interrupted` and `unknown` are always true. | The first needs a restart of an end, a move, a lost pump disk or another pump's close. The second needs a lost disk, or a fault that can hide the report. |
| Any earlier move excuses an unordered reading. | The move must be unknown at the send, and the receiver its destination. |
| A restart or a move excuses any outcome of an open. | Only `cancelled` and `unknown`. `expired` needs the expiry or a start of the pump, `refused` a move, and `duplicate` a retry. |
| Any refusal in the 30 s before a fault | 1 s after its reply |
| A controller keeps 50 read messages. | 103, less its unread ones and valve commands |
| A holder's later loss excuses `elsewhere`. | Not if another pump has the reading, unless the holder is revoked |
| Any earlier loss excuses any alarm of the coverage. Each start of a pump adds 2 to the count of missing messages. | A pump's loss alone excuses one only after 1,150 messages. A start counts only for a valve that has had a command. |
| `RandomReadingTest`: one lost controller disk ends the check for silent loss.* | It checks the readings since that loss, by series. |

The last one first failed seeds 39 and, with clock steps, 34. In both, an unacknowledged reading was corrupt, and a pump had stored the other disk's reading with that sequence number.
A corrupt record has no series, so no node can tell the two apart. It was in no `complete` interval, but also in no `missing` one, and in seed 34 a second pump showed it as `elsewhere`. So a corruption after a lost disk still exempts the earlier readings.

One exemption is new. A valve may stay dry if its controller has restarted in the run, and it then [has no proof](run-proof.md#asking-the-standbys): another pump has restarted since the last opening, an outage of it or a partition of 30 s overlaps the inquiry,
or orders may have hidden a standby. A history names no standbys and no paths, so any other pump and any such partition counts.

| Not narrowed | Why |
| --- | --- |
| An unconditional retry may run again after a lost controller disk (`valve_checks.py`, `valve_oracle.cpp`). | It takes a second pump or a lost pump disk too, because a pump answers a retry from its store. No witness is then left, and the audit's remedy is a new command. |
| A command at a pump that has never heard its controller needs no outcome (`liveness_checks.py`, `valve_oracle.cpp`). | The site list may be outdated, so it never causes a refusal. A close must stay queued. |
| A fault anywhere extends each deadline, and an overload has none. | The history has no paths. |
| A restart of either end excuses `cancelled`. | Every boot of a controller sets the barrier, and the close that follows a start of the pump withdraws the queued opens. |
| `RandomReadingTest`: a flash fault or a revocation ends the two strict checks. | Not attempted |
