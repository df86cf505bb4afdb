# Review of the tests that changed since 0.2.0

**Found by** an independent review of every removed or changed line in the tests, scenarios and checkers from
2455fc9 to e0ab971, and of the documents against the list of promises. It read the changes and ran nothing.

No scenario file changed, and no existing test was skipped or disabled. The two new `DISABLED_` cases belong to expected
failures. "Follows a fix" means that a fix rightly changed the behaviour and the test is as strict about the new one.

## Weakened or doubtful

| File | Change | Verdict |
| --- | --- | --- |
| `src/harness/check/message_checks.cpp`, `may_be_backfilled` | Former pumps count from the start of the run, not from 60 s before the send | **Weakened.** A stolen pump that the sender left long before the send now excuses an unordered reading. Keep the old window for `is_stolen`. The new cases for lost disks follow a fix (refill of a former pump). |
| The same, `check_pump_refill` | After two moves, a later stored reading no longer proves a loss; 180 s without a fault or refill do | **Doubtful.** A run that ends sooner passes silently. Report it as an exempt case. Otherwise stricter: 1,150 readings, not 256, though 1,240 are now promised. |
| `tests/promise_check/valve_checks.py` | An unread command may be `cancelled` around any move | **Weakened.** The fix withdraws only opens, after a missed table or an ended loan. The exemption also accepts a lost close. Require an open and one of those causes. |
| `tests/blackbox/released/test_released_data.py` | The 0.1.0 pump is quarantined, and `confirm_restore` is called for both releases | **Doubtful.** It follows a fix (the fixture is a copy), but only a unit test now covers a 0.1.0 upgrade in place. Add one on real processes without `confirm_restore`, and omit the call for 0.2.0. |
| `cmake/targets.cmake` | RapidCheck's seed is fixed at 1 | **Doubtful.** No failure is recorded as the reason, but CI no longer explores new cases. Add a multi-seed run. |
| `tools/firmware/report_size.py` | Limits 240 -> 288 KiB of code, 128 -> 144 KiB of RAM | **Loosened**, as a declared cost of the fixes, but far beyond the use (about 255 and 130 KiB). Set 256 and 132. |
| `tests/core/transport/flash_message_store_test.cpp` | `CorruptPageLosesOnlyItsOwnRecords` saves 80 checkpoints, not 20 | **Doubtful**, minor. The assertions are unchanged, but the set-up's two checkpoint pages are only a comment. Assert them. |

## Accepted

| File | Change | Verdict |
| --- | --- | --- |
| `message_checks.cpp`, `no_loss` and `exactly_once` | A lost disk or a move must precede the loss; needless copies fail | Stricter. A move counts by the table that the pump holds, not by 60 s, which follows the fix for missed loans. |
| `ground_truth.cpp`, `traffic_checks.cpp` | Only two attacks suspend deadlines; a refusal needs a stated cause | Stricter |
| `delivery_deadlines.cpp` | Overload from 335 messages/s; a new extension while a component lacks the move's order | Stricter; the extension corrects the checker, and is tested both ways |
| `promise_check`: `__main__.py`, `liveness_checks.py` | Nodes without a route are exempt only if named; `--no-deadlines` skips less; 1,240 readings | Stricter |
| `promise_check/valve_checks.py`, the rest | No early expiry, pending final state or unexplained `unknown`; a move may expire an open | Stricter; the move follows the withdrawal of opens |
| `test_promise_check.py`, `test_sim.py` | An early expiry is a violation; whole verdicts, the same seeds and 12 more | Stricter |
| `test_blocks.py` | `unknown`, not `closed`, for valves never heard | Follows a fix: only proven valve states |
| `test_valves.py` | `close --all` without a site list exits with 1 | Follows a fix: a group command may have missed a valve |
| `test_station_mqtt.py` | The event equals the API's, instead of having cursor 1 | Follows a fix: no cursor is used twice |
| `test_station_http.py`, `test_wall_clock.py` | They use the network's own authority | Follows a fix: a foreign site list is refused |
| `test_station_clock_steps.py` | A reading from the future is pruned with a later one | Follows a fix; two new cases show no early deletion |
| `test_inbox_resume.py` | An unwritable archive stops no message | Follows a fix; it also checks a restart |
| `test_report_page.py` | Back starts from a second window | As strict |
| `valve_test.cpp` | Expiry boundary at 2 s, not 30 s | Follows a fix: a transmission is valid for 2.5 s. A new test covers longer delays. |
| `move_test.cpp` | An unheard controller's commands fail once its pump reports it, not at once | Follows a fix: the borrower failed its own controllers' commands |
| `disk_fault_test.cpp` | A skipped reading is stored as unordered, not failed | Follows a fix; stricter |
| `refill_test.cpp`, `page_map_test.cpp` | 100 more readings; 1,240 retained | Follows the larger outbox; stricter |
| `state_floor_test.cpp` | The relay gets the newer orders directly | Follows a fix: it now refuses the thief. The assertions are unchanged. |
| `page_header_test.cpp` | Fewer pages may be lost; two set-ups destroy a page that is now recovered | Stricter |
| `flash_message_store_test.cpp`, `revocation_log_test.cpp` | `sizeof` bounds grow by the new fields | Follows fixes; a cost in RAM |
| `testbed.h` | A replaced controller disk gets a new copy id | Follows a fix. The rollback without one is a known issue with its own test. |
| `codec_test.cpp`, `key_test.cpp`, `test_dissector.py`, `stored_format_test.cpp`, `file_test.cpp` | New format versions | As strict |
| `quarantine_test.cpp`, `summary_exchange_test.cpp`, `dissemination_attack_test.cpp`, `file_targets.cpp`, `released_data.py` | New signatures, extracted helpers | As strict |

## Promises that are weaker, without a row in the README's known issues

| Document | Before | Now |
| --- | --- | --- |
| `valves.md` | An open that was queued before a close or a pump restart never runs | It can run for 2.5 s, or 1.5 round trips of up to 10 minutes, after its last transmission. After a restart it runs for its whole duration. |
| `transport.md` | Lost readings are recorded as a gap | Not if both ends lose their disks before an audit, or beyond the ledger. The README's row names only the copies. |
| `station.md` | A wrong clock makes `prune` delete nothing early | It can, for messages that 0.2.0 or earlier stored |
| `station.md` | Only a command published while the bridge is offline is discarded | Also one that waits when the connection ends, or behind 10,000 others |
| `pumps.md` | A pump that is moved from fails its commands | A borrower keeps those of an unheard controller until another pump reports it |
| `provisioning.md` | `rotate --cumulative` replaces all orders; 8,192 ids, about 8,000 moves | It fails if ids and moves together exceed about 8,190 |
| `station-api.md`, `console.md` | No `GET` causes a radio transmission | The lockout answer does |
| `threat-model.md` | A stolen pump cannot affect other pumps' messages | It can drop and pace them |
| `threat-model.md` | Readings are unordered only after a lost controller disk or a revoked pump | Also after a pump's lost disk and a move |
| `porting.md` | 240 KiB of code, 128 KiB of RAM | 288 and 144 KiB (in the changelog) |

At e0ab971 the README also lacks the rows that the developers have drafted: five on links and routes, the destroyed
newest page, the retry after a lost pump disk, and the report after a loan and its return.
