# Reviews of changed tests and checks

A model that had not written the changes compared each changed test and check since 44d2a60 with its
earlier form and with the requirements.

## Weaker than before, and restored

| Change | Defect | Now |
| --- | --- | --- |
| `adoption_s` ran until the first key that a whole component adopted (0ae5dd7). | The report format defines it by the key on which the component *finally* agrees. A key replaced after 70 s reported 1 s. | `adoption_s` has its specified meaning. The other figure is `first_agreement_s`. |
| `send_order` allowed an unordered reading after any disk loss and any interruption of the sender (97d3926). | A pause or a single rollback excused a reading whose order the nodes can prove. | The boot must have ended, and one rollback does not count while the pump keeps its disk. |
| The Python checker allowed an unordered reading from any node that ever lost a disk. | A loss after the delivery, or before a boot that still ran, excused it. | It needs a restart between the send and the delivery, and a second restart or a corrupt disk. |
| The wear estimate divides by a count of levelled pages (bb24b71). | No test checked that count. | `HeavyWearTest` asserts it. It fell from 116 to 115 when the inbox format changed. |
| A run on a lagging host exited with status 3 if only timed checks failed (874c510). | The scenario format fixes status 1 for a violation. One lag of 0.25 s in the cold start also sufficed to withhold the verdict on a later `superseded_key`. | Status 1. The report and the error message still name the lag. |

## Wrong checks, and replaced

| Check | False report | Now |
| --- | --- | --- |
| `adoption_deadline` | A snapshot taken between a hand-over and its write counted as holding the order. | Only a `revocation` or `epoch` event proves that. |
| `secrecy_control`, seed 1541 | A wrap for an honest node counted as one that the thief must open, because their ids had equal low 16 bits. | Such a wrap counts only if it opens. `secrecy` is unchanged. |
| `secrecy`, seed 10444 | A key offer opened only in the control, once its state was known, and after that key's beacons had been set aside for the trials. Its receiver, 110592, is not among the 5 ids that the key's state revokes. | Offers are opened first. The check of each key's holders is unchanged. Accepted in a second review. |
| `revoked_excluded`, seed 30427 | A node restarted from an old snapshot and accepted a reading in the same microsecond, and was judged by the disk that it had lost. | It must know the revocation throughout that instant. Accepted in a second review. |
| `adoption_deadline`, seed 25628 | An isolated node with a corrupt key generated a new one. As its first `epoch` event after a boot, that was taken for the stored key, so the checker never learned the key's state. | The first report of a key always counts as an adoption. Accepted in a second review: a key that no node has reported cannot be a stored one. |
| `RouteAvoidsANextHopThatCannotStoreAnOrder`, limit 15 s | The limit had no basis: over 30 beacon phases the reading took 10 to 20 s, and an unrelated change moved the phase. | A short bypass must take at most 9 s (7 to 8 s measured, up to 19 s before 9660b10). The long one first got 25 s. A second model measured it at 7.2 s in each of 196 phases, so that limit was weaker than the original without need. Both now have 9 s at four phases, and all 8 cases fail without the stalled-link penalty. |

## Accepted

| Change | Reason |
| --- | --- |
| `exactly_once` compares sets; `no_loss` and `send_order` lose their exemptions for failed and restored readings. | Stricter. |
| `RandomFaultTest` keeps the snapshot when it erases a disk, and allows no failed reading. Acknowledgements are checked by inbox kind. | Stricter. |
| Two `DiskFaultTest` cases expect `unordered` instead of `failed`. | The reading is no longer lost, and the ordered sequence is still exact. |
| A node that gets an order only over a link that is not usable is not eligible. | The report format requires a path of usable links. `adoption_deadline` still times that node's component from its first holder. |
| `superseded_key` opens a frame whose key id collides (5f6dc9d). | Only a frame that opens under a key of the sender's epoch or a later one is exempt. |
| The nonce audit checks seals in batches. | Same fingerprints and rule. |
| The valve checker's commands without a reply; the bound on the send skew. | Stricter: each needs evidence. |
| `merge` adds no kill for stopped nodes (da30531). | It is skipped only if every node of the step is stopped, and the test now forces that case. |
| `reverse_paths_test` replaces three cases of `routing_test`. | Same lifetimes and the same model, with real neighbours and serials. |
| Coprocessor tests: flows instead of a bulk flag, 8 transmissions instead of 3, 16 carrier senses only for a scheduled request. | They follow changed radio parameters, and each is still exact. The control channel is no longer refusable, so the backpressure case runs on the data channel only. |
| `FakeNetwork` drops discardable segments when congested. | Harsher: before, it only reported congestion. |
| `CorruptPageLosesOnlyItsOwnRecords` first writes 20 valve records. | It expects the valve record to survive, which needs a checkpoint in a second page. The assertions are unchanged. |
| The message store model settles one message per action and retains 103 messages instead of 100. | It follows the interface, and compares 200 messages instead of 40. |
| `LostAcknowledgementsCauseNoDuplicates` also drops control segments (d099d51). | They are acknowledgements now. The assertions are unchanged. |
| `LargestMessagesRoundTrip` expects 1,137 and 1,091 bytes. | The datagrams have new fields, and the sizes are still exact. |
| `RoutesTo*PumpVanish` asserts that next hops form no cycle, instead of a cost of at most 28 (7f1ade8). | A loop-free route over one 7 dB link costs 128, so the bound was wrong. The new assertion runs at the same 50 ms samples, keeps the 30 s limit, and fails in both power modes without the feasibility condition. |
| `SinkholeAttractsRoutesUntilRevoked` polls every 50 ms instead of every second (fe58af8). | Only the proof that the attack had an effect is easier. The assertions after the revocation are unchanged. |
| `FlowsOfTwoPumps` waits for a backlog of 8 instead of 12; `PacketQueueTest` has the new shares (9660b10). | 8 is the new refusal point, so the hazard is the same. The required deliveries are unchanged. |
| `frames_per_node` subtracts the steady rate of confirmations, and `headroom_100000` rotates at 30 s (9bd4b4e). | Confirmations carry no order or key, and those above the steady rate still count. The steady window is now under load. |
| `LargestMessagesRoundTrip` expects 1,139 bytes (c5fcc61). | A new 2-byte field, and the size is still exact. |
| Two `LagDetector` tests went with the class (86bfeaa). | `LinkRecoveryTest` bounds the probes themselves under forged epochs, and the test of ignored hellos is kept. The new bound is a rate, not a fifth of the time: one forged beacon every 30 s from changing sources raises the highest current of a 4 x 4 grid from 0.16 to 0.25 mA, where it had no effect before. |
| `BackpressureRefusesOnlyFlowsThatHaveTheirShare` refuses at 7 downward packets instead of 4 (f443058). | The limit changed, and the test still asserts both sides of it. |
| The Python checker's request ids, message ids, altered orders and catch-up (5fbe1b1). | They only add checks. |

Unordered readings depart from the promise that messages arrive in send order. They are marked, they
need a lost controller disk, and [no design avoids both that and loss](lost-disks.md).

## Overload beside another pump

Random seeds 59, 188, 252, 2589, 2936 and 5328 have a pump within its capacity beside an overloaded one,
all on `oqpsk-250k`, and its readings were late. 36c48fd exempted a message if every path between its
ends crossed "saturated air". A second model reviewed that and **reverted it**.

The exemption counted an overloaded pump's traffic against one channel at all of its neighbours. The
radio has 16, and each pump has its own receiver, so that sum is not a capacity of the radio. To test
whether the radio can carry the late messages, the workload was thinned at the overloaded pumps only, as
if their controllers had held or refused the excess, which the design permits. The other pump's
messages, the faults and the firmware were the same. Late messages under the per-pump check, at 4645989:

| Seed | Offered to the light pump, per s | Delivered to overloaded pumps meanwhile, per s | As generated | Thinned to 90% of the threshold | To 50% |
| --- | --- | --- | --- | --- | --- |
| 59 | 11 | 54 | 0 | 0 | 0 |
| 188 | 10 | 41 | 218 | 40 | 0 |
| 252 | 24 | 31 | 373 | 0 | 0 |
| 2589 | 10 | 35 | 9 | 0 | 0 |
| 2936 | 19 | 86 | 0 | 0 | 0 |
| 5328 | 8 | 38 | 327 | 99 | 0 |

In each seed a schedule exists that meets the bound, so the delay comes from how the mesh shares relays
and the control channel among pumps. Seeds 59 and 2936 did not need the exemption at all. The other four
were a defect of the system, which [pacing](shared-overload.md#pacing-at-the-controllers) addresses.

The 90% column counts late messages of every pump. It shows that the per-pump threshold is optimistic in
low power when several pumps share an area: those runs have no overloaded pump.

## Tests that replay one seed

A generated scenario takes another course after any change, so a test of one seed may stop reaching the
mechanism for which it was added. Each mechanism was switched off in turn, at b23cf3d:

| Switched off | Seed tests that fail | Direct tests that fail |
| --- | --- | --- |
| The answer to a retraction | `RouteReturnsOverAWeakLinkThatOnlyOneEndLost` | None. Added `RetractionIsAnsweredWithTheReceiversRoute`. |
| Persistent handshakes on a weak link | `KeyReachesTheEdgeOfAnOverloadedYard` | None. Added `ReplyToAWeakRequiredHelloHasMoreAttempts`. |
| Lag detection | `KeyReachesTheEdgeOfAnOverloadedYard` | 2 |
| The channel meter | `YardCatchesUpAfterAPauseHasAgedEveryPhase`, `YardDeliversItsBacklogAfterAMassRestart` | 3 |
| The limits on hellos and queries that replays cause | None | 2, for hellos only. Added `ReplayedBeaconsCauseNoQueryOnACongestedChannel`. |
| Full attempts for key exchanges in a crowd | None | None. Added `OrderRequestInACrowdHasAsManyAttemptsAsTraffic`. |
| Shorter series of calls under congestion | None | None. Added `SeriesOfCallsToASleepingNodeIsShorter`. |

`ReplayingThiefDoesNotStopAClustersTraffic` passed under every mutation, so it is now only one more
random scenario. All five stay, because a violation in any of them is a defect.

`OneOrderOf1000IdsOnDenseStrip/oqpsk_250k` takes 128 s without order broadcasts, so it tests them. It is
not marginal: 31.7 to 33.7 s on 8 seeds, against 60 s. It does not depend on order notices (33.4 s).

## The client's cursor after a restored snapshot

A model that had not written 9008135 reviewed it. **Accepted in principle, and completed.** The node
resumes at the lower of the client's cursor and its own at the restore, so no message stored after the
restore can be skipped, and the checks' model of the disk still holds those from before the snapshot. The
change therefore hides no duplicate that the earlier harness could tell from a second read. Three gaps
remained:

| Gap | Effect | Now |
| --- | --- | --- |
| Nothing read the restored messages, and any restore excused `inbox_durable`. | **A hidden loss.** A snapshot without its flash file passed. | The last message read before the snapshot must be there. Earlier ones are not read again, as after any restart. |
| The cursor was that of the boot's end, while the model returns to the time of the snapshot. | A message stored before the copy and read after that time left the model, so its duplicate would pass. Found by reading; one run had such a read 0.7 ms after the snapshot's time. | The client returns to its last read before the snapshot's time in the history. |
| A host that rejoined after a power loss did not recover the snapshot's cursor. | The false `exactly_once` that the commit was meant to remove | The host replays its steps along with its observations. |

`test_restore_after_power_loss_is_checked_against_the_snapshot` shows the first and the third: with
9008135 it reports a duplicate at the intact node, and nothing at the node that lost its messages.

## Forged path notices

`TrafficRecoversFromForgedPathNoticesAfterTheRevocation` first required that no notice reach the pump from
5 s after the revocation. An unrelated change made it fail. A trace showed three genuine notices, from a
relay whose queued commands had a reverse path through the thief and started one search a second. The
assertion could not tell those from forged ones. The test now requires that the thief still sends notices,
and `revoked_accepted` that none is accepted. The latency bound is unchanged. A second model accepted
this: that audit sees every accepted frame from the instant of the revocation, not from 5 s later. The
comment had named `revoked_excluded`, which covers only messages.

## Direct tests of relay mechanisms

Each mechanism was switched off in turn. Of the 169 tests in `tests/mesh`, only the new one failed.

| Switched off | Test in `relay_test.cpp` |
| --- | --- |
| Round-robin service, both to arrival order and to skipping only the last flow | `ServesUpwardFlowsRoundRobin` |
| The narrow limit on alternates under congestion | `TakesOnlyNarrowAlternatesOnACongestedChannel` |
| The backlog flag on trunk links | `StaysAwakeForABusyRelayWithoutABacklog` |
| The rank limit of path notices | `SendsNoPathNoticeBeyondRank24` |
| The beacon after an eviction | `SendsABeaconAfterEvictingALinkInUse` |

## Changes from 06a17fe to 48693de

A model that had written none of them reviewed these.

| Change | Verdict |
| --- | --- |
| `PageHeaderTest` appends order heads instead of outbox messages. | Accepted. Its payloads were not valid messages, so their numbers would have been arbitrary. Records without numbers leave recovery only the header, as before, and `MessagePageHeaderTest` covers numbered ones. |
| `MultiChunkOrderSurvives...` writes chunks with a head reference, and adds the wholly corrupt header. | Stricter. |
| `PacketQueueTest` expects the detour flow in its refusal masks. | Accepted. The masks are still exact, and `BacklogRefusesDetours` asserts both sides of the new limit. |
| `relay_test.cpp` | No assertion was changed or removed. |
| Codec sizes: adverts of 15 bytes, beacons of 68, and 14 adverts refused instead of 16 | Accepted. Each is exact, and 14 is one above the new capacity. |
| `PathWithoutQueueingIsNotPaced` (60 of 60 in 60 s) became `RateReachesTheOfferedOneWithoutQueueing` (120 of 120 in 120 s). | Weaker, and accepted: a controller that yields now starts below its share by design. `ControllerWithinItsShareIgnoresQueueing` keeps the old bound for one that does not yield. |
| `PumpCountsItsUnrevokedControllers...` waits 1 s. | Accepted. The count is now set in `run_timers()`, and the values are the same. |
| `DelayFlagSpreadsAtOnce...` became two `DelayReportTest` cases. | Stricter: 60 s instead of 75 s, and a case for the revocation. |
| `PumpWithinItsCapacityMeetsItsDeadlines`, in both power modes, became two seed tests and a low-power case with a drain limit. | The low-power case is stricter. The always-on case has no successor on that grid; run by hand at 2e1d330, it passed. With pacing compiled out at 0cf3bda, the test of seed 188 failed and **that of seed 252 passed**, so only the first tests pacing. |

The review of `src/` found three defects, each confirmed by a run and since fixed.

| Defect | Evidence | Fix |
| --- | --- | --- |
| A thief's delay flag outlived its revocation, because each hop held it for 30 s after the previous one. | 20 hops away, it was advertised for 545 s more. | c54c1cd: 9 s, one beacon interval. Each hop rounds the time down, so a report now reaches 14 hops at most. |
| After a message log lost every page, it restarted its numbers, and a later boot appended its old pages. | With every header zeroed, 20 accepted readings counted as settled. 72 of 88 log lengths failed, and 14 of 88 with the pages overwritten. | 6560473 |
| A page with a damaged header behind a destroyed page stayed outside the log, and joined it once appends reached its index. | 20 of 736 random cases with 1 to 3 damaged pages, 12 of them with new readings counted as settled. Before c1727da, 3 of 1,201 changed state at a later boot, and none in that way. | 48693de: 0 of 3,339 cases with up to 5 damaged pages |

The reviewer wrote the two storage patches. The random cases damaged the outbox or the application
inbox, and then compared the store before and after each of 11 reboots, with appends between them.

Reading found no defect in these:

- **Confirming packets.** The frame audit selects by `uses_traffic_key()`, the node fuzzer has seeds, and
  the dissector names the type. The thief replays them, but neither builds one nor takes a packet from one.
- **Commands behind their request.** The tag covers the message id, and a controller stores only the id
  at its position, so a command that overtakes its request is dropped or held.
- **Answers to outdated beacons.** A revocation removes the table entry that a pending answer needs. The
  budget bounds replays, and an answer is a hello or a sealed query.

## Changes from eb3f5fe to e32aa19, and the two storage patches

A model that had written none of them reviewed these.

| Change | Verdict |
| --- | --- |
| `RateReachesTheOfferedOneWithoutQueueing` became `RateRisesToOneShareWithoutQueueing`. | Accepted for the new design. It bounds the rate on both sides, and fails without the cap, with a cap of 0.75 shares, and without any increase. The cap itself has [a cost](promise-check.md#pacing). |
| `BacklogDrainsOnceTheQueueingEnds` became `BacklogDrainsOnceTheOtherPumpIsNoLongerDelayed`. | Accepted, with a gap. It allows 60 s instead of 150 s, but now ends the pacing. A pacer that never raises a rate below 0.25 shares passes all 9 pacer tests. |
| `ConfirmationsDoNotKeepAPumpFromAnswering` | Accepted. Its seed fails `traffic_flows` with the earlier `mesh.cpp`. |
| Route updates that report a delay to busy neighbours | No test was added, and the seeds of both `LightPumpMeetsItsDeadlines*` tests pass without them. |

Reading found no defect in the order of frame sources, or in taking a delay from an unfeasible neighbour:
a node rounds the remaining time down whenever it advertises it, and a new state clears it.

6560473 and 48693de are accepted. The previous review's random damage to message logs passed 2,566 cases
on new seeds. A new sweep cut the power during `save_key()` and then damaged one page header: 24 of 2,880
cases lost the key, against 72 before 48693de. None returned an earlier key or lost a later one.

| Open, and older than the patches | Effect |
| --- | --- |
| Power fails after the key log opens a page and before the key is written. The first word of the previous page is then zeroed. `is_newer_page()` refuses that page, because its header names the current lap, and `is_damaged_page()` refuses it as discarded. | The node boots without its key and must fetch it, although `docs/storage.md` says that a page with an intact key is in use. |

By reading only: `load_newer_pages()` ignores a failed erase, so an I/O error at that boot leaves the
hazard that 6560473 removes.

## The wake-up wave's replacements (38a2e3a)

Reviewed by someone other than their author.

| Test | Finding | Action |
| --- | --- | --- |
| `RelayedForgeryDoesNotDelayTheNextOrder` | Dropped; its successor allowed 100 ms instead of 50. | Restored with the same tokenless forgery and 50 ms, and it passes. After a forgery with the order's own token, 50 ms is too short and 100 ms suffices; that case is new. |
| `ForgeryWithoutAGenuineTokenIsNotRelayed` | No longer asserted that the key is unchanged. | Asserted again. |
| `ReplayOfARelayedForgery...` | Counted drops, which need not equal signature checks. | Counts public-key operations again. |
| `ReplayOfEveryOldControlFrameChangesNothing` | Did not require the new wake frame among the replays. | Required in low power. |
| `ForgeriesWithAGenuineToken...` | Three relays instead of one, and `kForgeryCredit` more signature checks. | Accepted: the bound is now per signed order, and a tokenless forgery gets no relay. |
| `FourMissedOrdersNeedNoFetch` | Tested orders inside a status, which is deleted. | Accepted: its successor bounds the requests at one. |
| The restarts in the two replayed-head tests | Without them the heads are ignored. | Accepted: they keep the hazard, and one test asserts that it occurs. |
| `NeighborsSwitchAtDifferentTimes...` | Also drops order broadcasts. | Accepted: the order used to be inside the dropped offer. |
| `replay_distant_frame` | Skips orders during a partition. | Accepted: every other tactic has that rule, because the ground truth assumes it. |

## Changes from ea10695 to 90935b5

A model that had written none of them reviewed the changed assertions, apart from those of the section above,
the report page, rosters, the authority's unit tests and the fuzzers.

| Weaker than before | Now |
| --- | --- |
| `HeavyWearTest` ran 360 days instead of 90, because one load failed at 90. | 90 days, with [one allocation cursor](flash-storage.md#one-allocation-cursor). |
| `PowerLossLeavesExactlyOneKey` no longer reached an erase during a save, because a boot now erases the other pages. | It saves a whole lap, and asserts the erase. |
| `CurrentKeySurvivesAHeaderThatLooksDiscarded` tested every 46th key, which had included the last of each page. | It tests the end of each page too. |
| A move gave every message of the mesh 120 s. | Only those of a pump that gains or loses controllers |
| `no_loss` excused a failed command if its controller moved at any later time. | The move must precede the failure. |
| The exemption for a keyless node with an unreachable lost order had no test of its limits, and none for `key_agreement`. | Accepted, because any key would break the floor. A cut-off node that lost nothing, and a connected one, are shown to fail. The history cannot show whether a corrupt disk kept a rotation, so that counts as lost. |

With the two tighter checks, 3 of 600 random seeds failed (810085, 810113, 810386), none because of them.

| Accepted | Reason |
| --- | --- |
| `MatchesModelUnderFaults` allows an id beyond the model. | Only one of a refused order, while the log reports a loss. Added: without a refusal it reports none. |
| A submit to a lone node expects a failure. | That is the specified result. The later assertions remain, and `redundant` is asserted with a neighbour. |
| `StoredFormatTest` has version 2. | Still exact, and the version 1 images of keys and messages are now loaded. |
| `RevocationLog` may take 3,900 bytes instead of 2,560; keys and orders take more words. | New state with a purpose. The firmware image uses 116,444 of 131,072 bytes. |
| Valve tests no longer carry an open across a pump restart; a controller queues readings for a revoked pump's successor. | Specified changes, each with a test of the new result. |
| The tests of the overload pacer, queue shares, detours, path expiry and trunk links are gone. | So are those mechanisms. The limits in `SharedOverloadHeavyTest` are unchanged. |
| `FlowsOfTwoPumps` waits for 109 packets on 100 nodes. | That is the new refusal point. |
| Codec bytes, strobe gaps and the alternates' limit | New values, still exact or bounded on both sides. |
| Answers to outdated beacons are counted by a callback. | Stricter: polling could miss one. The expected count is the same. |

The reviewer changed four tests that nobody else has reviewed: the key record's size in `StoredFormatTest` and
two `KeyStoreTest` cases (32 words instead of 24), and `corrupt_first_order()`, which now finds its physical page.

## The replaced checks of round 10, and seed 932858

A model that had written none of the product or of these checks reviewed them. **Both replacements of
[round 10](promise-check.md#changes-to-the-checker) were sound but too weak.** Of 18 new histories, the
checker passed 8 that break a promise. All 18 are now in `test_promise_check.py`.

| Check | History that passed | Now |
| --- | --- | --- |
| A close cancels queued opens | An open runs although its controller was off from the open until after the close | It must be `cancelled` or `expired`. |
| | An open is stuck for 130 s on a healthy mesh, and a close then cancels it; a close takes 127 s | Valve commands have the deadlines of other commands. |
| | An open with an expiry of 300 s arrives after 1 s, and is `expired` | That needs a late arrival, a pump restart or a withdrawal. |
| Readings wait for a successor | A reading for a revoked pump is refused; it is failed | Only a stolen sender exempts a reading. The harness's `no_loss` had the same gap. |
| | A reading never reaches the successor. Its deadline was infinite, because the pump that it named was revoked. | The deadline follows each move. |
| | A queued reading reaches the revoked pump 19 s after its controller knew, while one distant node is cut off | Only nodes on the pump's side of a partition must know. |

The stricter check found one difference from the docs: a close that withdraws an open which was already
transmitted can leave it `expired` instead of `cancelled`. It has no effect either way, and the controller cannot
tell the two apart, so `docs/valves.md` now says so.

**Seed 932858 was an error of the check, and ff6b09e is right.** From the revocation at 17 s until the move at
129 s the controller had no pump that it was allowed to use. The change also removed an undeserved exemption,
for an outage of the later pump, and its test fails if the earlier pump is connected. A restart of the later pump
still gave 120 s, and no longer does. `no_loss` now excuses a failed command only at the pump that lost the controller.

## Changes from 85575bd to 861918b

The same reviewer read every changed or deleted assertion. Of the core, it read the changes to epochs, transport, the
pump, routes, searches and packets, but not those to medium access and link scheduling.

| Finding | Result |
| --- | --- |
| 55bec33 let a node send under a key that it knew to be superseded, and forward for the 31st and later ids of a refused order. | Withdrawn in b7ffcc8. The replacement test is stricter than the original. |
| A flash that refused a middle chunk left the node with its old key. | Fixed in 629ff73 |
| `LargestMessagesRoundTrip` kept 4 frames after bursts had grown to 8. | It has 8, and 2,163 bytes. |

| Accepted | Reason |
| --- | --- |
| The tests of tunnels, path notices, confirming packets, trunk links and priority windows are gone. `RouteLeavesAMarginalLink` may use beacons. | So are those mechanisms and the shortcut update. The tests of commands around a dead or revoked relay keep their assertions. |
| `TrafficRecoversFromForgedSearches` replaces the test of forged notices. | The same 2 s limit, and now no forgery may be relayed after the revocation. |
| A congested window settles at `kMinWindowSize` instead of at most 1. | A design change; the value is exact, and the regrowth is now asserted too. |
| The reverse paths match a map instead of a least recently used list. | Every path is checked at every step, and eviction has its own tests. Unknown ids are no longer checked, because they may take the default neighbour. |
| Relay tests have bursts of 8, the replay window has 512 counters, and a phase acknowledgement has one more byte. | New values, still exact or bounded on both sides. |
| `FlashMessageStore` may grow by `sizeof(RevokedPumpIds)`. | Exactly the new state. |
| Forgeries with a genuine token are counted at a near and at a distant relay. | The near count is unchanged. |

## The loosened checks of round 12

A second reviewer, who had written none of them, compared each with its promise.

| Change | Verdict |
| --- | --- |
| Seed 1974: a command may stay `stored` | Accepted. The command must be in the controller's inbox, and the controller must have left by 10 s after that and not returned. The valve's samples are still checked. |
| Seed 2051: an unconfirmed send needs no acknowledgement | Accepted. Its client has no id to await. The deadline, order and uniqueness still apply, and `pump_refill` now does too. |
| 53b238c: a valve's duration ends after the last sample | Accepted. `closed` follows from the sample's own remaining time. |
| 53b238c: the report may omit what only a stolen node saw | Accepted. The upper bound and the count for honest nodes are unchanged. |
| 53b238c: a revocation is lost with every disk | **Tightened.** Disk losses at the end of a run excused every earlier delivery to the thief. They must now precede the delivery. |
| A withdrawn open may be `expired` | Accepted. The withdrawal must precede the arrival, and an expired open explains no open valve. |
| An outbox may refuse at 1,150 readings | As strict as `docs/storage.md`, and `FullOutboxTest` still requires 1,240 if none settles. **But the promise was lowered:** ea10695 stated 1,240 queued readings without that condition, and 1,236 were measured. The refusal is explicit and loses nothing. |
| 9b10d56: a backfilled reading may be unordered | **Tightened in both checkers.** It also excused queued readings, even those sent up to 60 s after the revocation, which must arrive in order. The reading must now have been acknowledged earlier, unless its sender was interrupted and the client may have missed that. |

Each tightening has a test. The recorded history of seed 2051, with 157 backfilled readings, still passes. Both
checkers pass four simulations of a revoked borrower (779 backfilled readings), `--random 189839` and 75 fresh
random seeds, the random fields with `--no-deadlines`.

## Changes for 0.4.0

The reviewer had written none of the product or of these tests.

| Change | Verdict |
| --- | --- |
| 1513acce: tests wait until a paused station has stopped | Accepted. `waitid` returns once every thread has stopped, so the hazard is now certain instead of likely. No assertion, limit or workload has changed. |
| b5bc3033: the forwarded greeting has another host's `host_boot` instead of none | Accepted. That is what a forwarded socket really delivers, and the client must still ignore `accepted_us`. The delays and assertions are unchanged. |
| ea212bee: the remaining pauses wait too, and a directory is erased without a race | Accepted. Only the set-up has changed. |
| 9a3f6d72: the crossing duty order's expected failure becomes a test | Accepted, and stricter: it requires "Yes" and the thief's other key after restarts, where the old one would have taken "Unknown". |
| 9a3f6d72: the old cases of a cancellation now void the key, and a plain cancellation is no longer refused | Accepted. A void key has the old semantics and keeps the old assertions, and the retired key has new tests. The merge test has 225 seeds instead of 150, and also requires equal ids. |
| 9a3f6d72: `secrecy` skips a report of epoch 0 that the node's next event retires | Accepted. It concerns only the provisioned key, which every device has, and `superseded_key` still covers any frame under it. |
| 5d9b01d7: a pump with a wrong clock gets `confirm_restore` | Accepted. It is set-up for tests of retention and clocks, and no assertion has changed. |
| The limit "in the 7 days after its id was issued, an empty pump serves a thief" | Accepted for a farm's first pumps: their files and frames equal those of an installation, and `status` says that the revocations are unconfirmed. **Rejected for a successor,** whose identity shows that the farm is not new. On 433fb410 one stored a thief's reading and opened its valve. |
| ee50c494: the store's model lets a failed completion be durable beside later writes | Accepted. A trace of the failing case shows exactly that, and only the requested state of that one message is allowed. **Corrected:** it also applied the completion to an earlier candidate that lacked the message, which wrote past the end of a vector on one of 1,000 cases. |
| e1eede75: the compaction of a full log tries up to four seeds | Accepted. Seed 1 still runs, every run asserts the common key, and one of them must still reject an order. Only the precondition may move to a later seed. |
| 086f3ae2: the same limit, in the 7 days after the farm's first pump was provisioned | Accepted. By hand, a successor on a farm of 30 days waited, and stored nothing from its only neighbour. |
| The promise check: a kill counts from its signal; an old disk and a move explain an unordered reading; a rollback may remove an undelivered close, and withdraw `missed` | The reviewer's own changes. [Round 13](promise-check.md#round-13-040) has the history behind each. |

## Changes since 0.4.0

These are model reviews of the 57 test files that changed from ff148ba6 to 7b462059. The reviewer had written none of the
changes. No scenario and no scenario checker had changed. "Ordered" marks a change of behaviour that this round required.

| Change | Verdict |
| --- | --- |
| 45a20af8: `SearchesDisplaceNoRoute...` takes the route count from the relay | **Restored.** It would have passed with no route. It requires the landmarks and the near pumps again. |
| `test_outdated_pump.py`: the tests of dates are deleted, and an empty pump waits | Ordered. The thief's refusal is still asserted with and without a site list. **Restored:** the pump is still confirmed after a restart. |
| `LocalMesh`, `NodeDevice`, `MeteredMesh` and the simulator confirm an empty pump; `SafeStartTest`, `QuarantineTest`, `test_daemon.py` | Ordered. The first three also confirm after a lost disk, so only the tests that opt out still show a recovery without an operator. |
| `confirm-new-pumps.patch` | Ordered, by reading. It changes no assertion. `confirm_new_pump` leaves a pump waiting if its directory has a site list, and it has lost its disk or lacks a listed revocation. Without that file it confirms after a lost disk too, so such a script is no evidence about the wait. |
| `FailoverTest`: 10 s between two restarts, and a failover that ends before the run | Ordered, at a cost. **Both old forms fail:** the run's open is refused, so the valve stays dry with an alarm, as `docs/programs.md` says. |
| `FailoverTest`, `ProgramRollbackTest`: no wait for a report or a refill; the page test drops statuses | As strict. The same refusal comes sooner, and the page test also requires a reading. |
| `program_test.cpp`, `test_failover.py`: events decide a retry, and a standby's close gives `interrupted` | Ordered. The fail-safe is now tested at the pump, by a move, and in the station only as a foreign movement. |
| `program_checks.py`, `test_promise_check.py`, `test_programs.py` | Stricter. Two exemptions and the 30 s are gone, and `missed` never precedes `unknown`. |
| `TrafficRecoversFromForgedSearches...` counts a packet only if a second neighbour gets one | Accepted, though it would miss a search to one neighbour. **The old form fails** on two frames, from 6 to 5 and from 5 to 12. That is one path and no flood, so the size no longer identifies a search. |
| `lockout_answer_test.cpp`, `summary_exchange_test.cpp`, `test_lockout_memory.py`, the summary fixture | Ordered. "All reachable" takes 15 s instead of 5 s, and the earlier "Not yet" is asserted. `has_same_devices` is now the condition for a final answer. |
| New oracle: `is_return_unobservable` | Accepted. The other pumps see the same frames as for a flat battery, and `docs/lockout.md` states the 5 minutes. It also covers a pump out of service, as that rule does. |
| New oracle: the tolerances of `RandomReadingTest` | **Looser than the documents suggest, and the strict forms fail** on CI's seeds with clock steps. With 20 s instead of 60 s, seed 15 has a held interval that claims too much. A send time without a bound is 38 s late on that seed, where `docs/limits.md` says "seconds". Its tolerance of 10 minutes exceeds the steps of 90 s and 5 minutes, so it cannot show an error of that size. Times with a bound are checked exactly. |
| Alarms age by uptime; `test_one_recent_date_does_not_stop_pruning` is replaced | Ordered. The limits are unchanged, and the old assertion remains for a future date. |
| Key vectors and labels of version 8 | As strict. A separate BLAKE2b computation from `docs/links.md` gives the old and the new vectors. |
| `sizeof(DutyLog)` may be 1,400 bytes | Accepted as the cost of keeping a refused order. |
| Three patterns of `OrderCapacityTest` are heavy | The same assertions, but without the sanitizers. Four patterns keep them. |
| Update tests, further columns in inserts, the truncated backup, the renamed site, the fuzz seed, the archive of 0.4.0 | As strict or stricter. The remaining files only gain tests. |
| The authority's wrong clock, with a move of 80 m instead of 20 m | Ordered: a renamed site within 25 m is no move. The assertions are unchanged. |
| An installer's valve is opened once the pump has heard its controller; the hung installer has a second case | A race in the set-up, and a stricter test. |

## The fixes of alarms, values, settings and the irrigation record

These are model reviews of the test changes from 7f5897c7 to 8acd7216 that concern the station. The reviewer had written none of them.

| Change | Verdict |
| --- | --- |
| `OpeningOracle` accepts `restart` if the controller's disk has lost the true end | **Needed, but too wide, and tightened.** Without it, seed 84 (a standby's close) and seed 53 of the extended faults (an elapsed duration) fail on the owner's directory. It now requires an inexact row, an opening from before the lost period, and that no exported directory has the ending command as applied. Seed 157 of the extended faults then failed: a merge said `restart` beside the standby's applied close. The export is fixed. |
| `OpeningOracle`: other exemptions | **Tightened.** An exact row could have the reason `unknown`; any clock step excused every `opened_at`; and a pump's rollback excused every earlier row, instead of those since the image. The 500 histories pass without these. `unknown` stays allowed for an inexact row, as documented. These seeds also pass without `is_from_outdated_disk()`, so only `OpeningEndTest` covers that. |
| `ProgramFaultTest`: opens go through the limit, and an end by duration precedes a command of the same tick | Accepted. The first test draws the same faults, and only gains checks. |
| The expected failure of `restore` becomes `test_later_deletion_and_addition_win_in_any_order` | **Restored:** the old test deleted the only program, and the new one always left two. |
| The expected failures of alarms, values, blocks, signals, settings and the export become tests | As strict or stricter. Each keeps its trigger, and asserts the right answer instead of the absence of one wrong answer. |
| `test_oversized_reading_leaves_the_actuator_on` | **Tightened.** It read only the log, and now also the actuator. |
| `test_released_irrigation.py`, unchanged | **Tightened.** It only counted the rows of the rewritten export. They must now equal those of 0.4.0. |
| The history of the export's cost test is the watered controller's; new arguments in four C++ tests and two fuzz targets | Stricter, and unchanged in meaning. |
| The reviewer's own change: [an unknown block or an unused codec](bugs/site-list-change-disables-codecs.md) is a warning | Reviewed in the next section. `test_values.py` expects a `decode_error` and an export with a warning, instead of the last valid codec and exit code 2. Three cases of `codec_test.cpp` expect the same messages as warnings. |

## The changes of rotation, routing and summaries since d79490c0

A model that had written none of them reviewed these, by reading unless a run is named.

| Change | Verdict |
| --- | --- |
| `BootSetTest` went with its class | **Restored.** `SummaryFreshnessTest` covers an earlier boot and differing members, but dates an echo only within 30 s. Without the allowance for clock drift, its tests and all others of summaries passed (79). `EchoSchedulerTest` fails then, and has the old bound of 1 s. |
| `PumpLearnsOfTheAdoptionFromOrdinaryTraffic` waited 1 s instead of 2 s | **Restored. The old form fails:** the pump now pings a controller without the key twice in that time. The test has its 2 s again, and counts exactly 9 segments instead of 7. |
| `UnacknowledgedSummariesStopAtTheWindow` counted only a segment's first record | **Restored.** It counts all, and passes. |
| `FrameBeforeAFailureDoesNotConfirmALink` needs 22 failures instead of one | Weaker, by design: a loss burst causes no query, which a new test asserts. The query is due within a reply timeout instead of 12 s. |
| `RelayMergesEntriesAndLosesNone` | Weaker, by design: a wrong tag now [invalidates its group](aggregated-confirmations.md). Ids are compared instead of sizes. `CombinesWaitingConfirmationsForOnePump` replaces the merge of late batches. |
| `StateChangeShortensTheIntervalForALimitedTime` | Accepted. The same bounds, with a neighbour that has not shown the key. A second test asserts the long interval otherwise. |
| `StolenPumpsCannotSuppressASummary` also loses the results that go straight to the landmarks | A harsher fault, with the same limits. Its first half no longer needs the overlay, which `OtherLinksRepairWhatASourceWithholds` covers with 24 pumps. |
| `CommandCrossesThePumpsRevokedFirstHop...` drops the leaf's packets instead of asserting that there are none | As strict. They still cannot repair the path, and the 2 s remain. |
| `PumpAsksAControllerWhoseConfirmationIsLost`: 1 s instead of 3 s; the status codec; the summary fixtures and fuzz target; `RecoveryNoticeTest` | Stricter, or as exact. |
| `EventLogTest` expects one gap of sequence 0 | Accepted. The list is exact, and two more positions must give the same. |
| Codec tests: three refusals are warnings | Accepted. The messages and the alarm remain, a controller of a lost block gets no other codec, and the API and the export must agree. A script that checks only the export's exit code no longer notices. |
| The expected failures of the strip of 48 pumps, the deleted program's form, the oversized id and the broker's access list become tests | The same triggers, and the strip's scenario is unchanged. |
| The limit of the last confirmation assumes 81 ids in a frame instead of 26, and a batch one byte longer | Accepted. The first lowers the limit. A frame holds about 85, and more in a small farm, so that term is still slightly above a true bound. |
| The tracing of a confirmation's critical path | It only attributes time. No violation's rule and no existing scenario changed. |
| The drain lasts until a connected standby has a dead pump's readings (956ae738) | Stricter: no deadline moved, and `drain_s` still ends the run. Earlier failover figures omit up to the last minute of readings. |
| `LostAnswersDoNotStopTheBacklog...` drops the standby's answers; `ForwarderTest`'s neighbours have shown the key | Accepted. The first had dropped only the unreachable owner's. A new test covers a neighbour without the key. |
| `src/radio`, `src/core/mac` | The medium, the profiles and the cost model are unchanged. The changes are the host's polling and serial port, and when a sender starts or gives up. |

## The cycle under interference

Reviewed by reading, by a model that had not written the change. All seeds, limits and workloads remain, and 62 of the 63 runs are stricter. The late refill of seed 7019789 would have failed the old test, and is now an
expected failure: an open bug, and no equivalent replacement. The same review found that `PumpLearnsOfTheAdoptionFromOrdinaryTraffic` checks its acknowledgement after 2 s, as at first, and not after 1 s.

## The checks of recovery, and the tests of links and late messages

A model that had written none of them reviewed these, by reading unless a run is named. The exemptions that it found too wide are **not narrowed yet**.

| Change | Verdict |
| --- | --- |
| `frame_rate` exempts a backlog without a usable path | **Too wide.** In a run, one isolated node hid a storm of 20 times the undisturbed rate. |
| `frame_rate` exempts an overload and a spreading update | **Too wide:** for the whole mesh, and without a cap |
| `lockout_deadline` exempts an overloaded pump | **Too wide.** It excuses a pump that never answers. |
| The allowance after an attack; 120 s more for a revoked pump's controllers | Slightly wide |
| The allowance of 30 frames a second | Accepted |
| Seed 7019789 is an expected failure of `adoption_deadline` | **Weaker:** it accepts any number of missed adoptions. |
| Expected failures with several seeds | Acceptable, but each stops at its first failing seed. |
| `FrozenHelloIsNotRepeatedToARevokedNode`, `PacketThatMayWaitInACycleIgnoresBackpressure`, `EarlyMessageTest` | As strict |
| `ThiefThatRenumbersFrames*`, `NamesAPumpWhoseNeighborsCannotShareItsLoad` | Not reviewed |
| The other changed tests of interference, overload and catch-up | Stricter |

With a `[history]`, `adoption_deadline` can also fail falsely in a partition, because it counts the history's ids as rotations. The generator's rule that one node keeps its disk was not reviewed.

## The inquiry of the standbys and the narrowed promise check

A tester who had written none of the changes reviewed them, and ran the old and the new checker on four histories. The corrections have their own histories in `test_promise_check.py`, and no second review.

| Change | Verdict |
| --- | --- |
| New exemption `lacks_standby_proof` | **Too wide, and narrowed** to [the manual's cases](promise-check.md#narrowing-the-exemptions). It excused a dry valve after a pause of 1 s of any other pump, and after any heal, even with one pump. It gains one case with the manual: orders that may have hidden a standby. |
| A result may stay `waiting` or `open` after a later lost disk | **Looser, and restored.** The loss must again come within 60 s of the run's end. |
| Any earlier move excuses `refused` after a lost disk | **Looser for closes, and restored** for them. By reading. |
| `may_refuse` counts a fault until 1 s after the reply | Stricter, except for a reply later than 29 s. **Restored:** both limits apply. By reading. |
| `ControllerRefusesTheClose...`, the two `*UnnoticedFailover*` tests, three histories, `check_losses_are_counted` and the other narrowings | As strict or stricter. By reading. |

## Tests changed after failures of the full suite

A model that had written none of them read these changes. The corrections have no second review.

| Change | Verdict |
| --- | --- |
| `test_block_fails_while_a_listed_spare_is_running` also advances the boot clock | As strict. The old test took a step of the wall clock for elapsed time. |
| More seeds in the expected failures of the blackout and the overloaded lockout | As strict, but the blackout's seeds 1 to 3 do not run while 5 or 11 fails. |
| Two expected failures of cycles in a yard were merged behind seed 31014922 | **Weaker, and split again.** Seeds 31002054 and 31017806 have no cycle now, by chance, and a cycle fails their tests. Only 31014922 shows one, and which of the two known causes it has is not traced. |
| Seed 252 went from a passing test to an expected failure | **An open regression,** which was neither traced nor fixed. The test now fails beyond one late sender or 120 s. |
| Seeds 11320, `3 --moves` and `8 --moves` became expected failures of `frame_rate` | **Weaker.** The check is new, so the defect may be older. The ratio is now bounded, and the issue is listed. |
| `OrderOutlastsEveryLaterDelegation...` expects the last cancellation to be repeated instead of refused | As strict for its property. The refusal that an outdated authority has lost has no test. |
| `SlowScriptDoesNotRunAgainWithEachTransaction` uses a database in memory | **Not reviewed.** It failed once under load. By reading, space that other processes freed made a retry due. The assertions are unchanged. |
