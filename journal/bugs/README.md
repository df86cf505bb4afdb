# Bug records

Each record says how a bug was found, its cause, its fix and its test. [Known issues](../../docs/known-issues.md) lists the open ones.

- [An abandoned order served its thief through a relay, and could not return](abandoned-order-serves-or-refuses-wrong-ids.md)
- [An aborted MQTT handshake made the bridge rewind as after a broker crash](aborted-mqtt-handshake-rewinds.md)
- [`field_device.py` exited with the actuator on](actuator-write-error-ends-field-device.md)
- [Adoption can still miss its 60 s](adoption-deadline.md)
- [Alarms are cleared while their cause remains, dropped or repeated](alarms-clear-while-cause-remains.md)
- [Alarms vanished while the daemon was down](alarms-vanish-while-node-is-down.md)
- [The audit accepted an unknown open without a cause](audit-accepts-unknown-open.md)
- [Three checks of the authority's input were wrong](authority-input-checks.md)
- [Recovering an authority from the spreadsheet guessed](authority-recovery-guesses.md)
- [Failed writes of contacts.json and of an image raise no storage error](auxiliary-writes-fail-silently.md)
- [The test of the report's Back button failed now and then](back-aborted-by-navigation.md)
- [A restart and a move during a backfill copied it to a second pump](backfill-copied-after-restart.md)
- [Backfilled readings were not sent again after a restore](backfill-lost-after-restore.md)
- [The MQTT backlog was 0 after a lost database](backlog-metric-after-database-loss.md)
- [A backup's `station.db` was mixed with the crashed database's log](backup-beside-foreign-log.md)
- [An export of a backup had no site names](backup-export-lacks-sites.md)
- [`backup` failed on a read-only disk after a crash](backup-of-read-only-disk.md)
- [Backups and order files could not be written to NTFS](backup-on-ntfs.md)
- [A restore forgot revocations from before the backup](backup-without-orders.md)
- [After a blackout of more than 32 pumps, the routes kept the mesh busy (partly open)](blackout-of-many-pumps.md)
- [The close of a block omitted a replaced device that still ran](block-close-omits-replaced-device.md)
- [A borrower's commands stayed queued after the loan](borrower-keeps-commands.md)
- [A borrower's open ran after the lender's later close](borrowers-open-after-lenders-close.md)
- [The bridge stayed down on a full disk](bridge-down-on-full-disk.md)
- [The bridge's hour began again with each start of the station](bridge-hour-restarts.md)
- [Any broker user can publish readings, and four minor faults](broker-user-publishes-readings.md)
- [Bugs found while writing the named fault tests](bugs-named-tests.md)
- [Bugs that the random campaign and the full-load runs found](bugs-random-campaign.md)
- [Bugs from the independent review and from fuzzing](bugs-review.md)
- [A busy control channel stops traffic and the rotation](busy-control-channel.md)
- [A cancel ran again, or took effect although it failed](cancel-not-atomic.md)
- [A cancel replaced the close that it withdrew](cancel-repeats-earlier-close.md)
- [A retried cancel withdraws later commands after a lost pump disk](cancel-retry-after-lost-pump-disk.md)
- [A cancellation was withheld, and the cancelled image was installed](cancellation-is-withheld.md)
- [A cancelled image was installed](cancelled-image-installed.md)
- [The catch-up stalled on covered orders](catch-up-stalls-on-covered-orders.md)
- [Review of the tests that changed since 0.2.0](changed-tests-review.md)
- [The harness's checks hid lost readings](checks-hid-lost-readings.md)
- [A restart of the station ended `clock_wrong`](clock-alarm-lost-on-restart.md)
- [The check of a clock sample doubled the late messages of strips](clock-sample-delays-first-readings.md)
- [A step of the clock changed the age of every contact](clock-step-changes-contact-ages.md)
- [A step of a standby's clock dropped its close](clock-step-drops-standby-close.md)
- [Setting the clock ended the loss alarms](clock-step-ends-loss-alarms.md)
- [A step back of the clock extended `expires_us`](clock-step-extends-expiry.md)
- [A step back of the pump's clock hid `overdue`](clock-step-hides-overdue.md)
- [A clock step widened a complete interval](clock-step-widens-complete-interval.md)
- [A pump restart hid a cloned identity](clone-missed-after-restart.md)
- [A close waits behind a file, a query or an oversized request](close-waits-behind-large-inputs.md)
- [A pump showed an open valve as `closed` after a loan](closed-after-a-loan.md)
- [A lender showed its own closing time after a loan](closing-time-after-a-loan.md)
- [`closes_us` was too early](closing-time-too-early.md)
- [`cluster down` left the nodes running on a full disk](cluster-down-on-a-full-disk.md)
- [`cluster station` served a pump that had been replaced](cluster-selects-replaced-pump.md)
- [`cluster up` counted a stopped node as running](cluster-up-counts-stopped-node.md)
- [A degenerate codec file blocks the station](codec-file-blocks-station.md)
- [A command for another pump's controller stayed queued](command-for-foreign-controller-stays-queued.md)
- [A command stayed `stored` for good](command-stays-stored.md)
- [Commands failed after a change of pump by identity file](commands-after-identity-change.md)
- [A block or a setting reports a success that it did not have](commands-report-false-success.md)
- [Commands that waited in a paused station ran late and out of order](commands-that-waited-in-the-station.md)
- [A `#` in `--config` started a pump on an empty directory](config-cut-at-hash.md)
- [The console and the station disagreed on the members of a block](console-block-case-folding.md)
- [The console never confirmed the close of a block](console-block-close-never-confirmed.md)
- [After one open without an answer, the console never opened that block again](console-block-never-opens-again.md)
- [The console's Close could be stored before the Open that preceded it](console-close-overtaken.md)
- [The console said "Nothing was stored" of an order whose revocation was in force](console-denies-stored-revocation.md)
- [The console showed no controller while `/lockout` failed](console-needs-lockout-answer.md)
- [A full pump's console never loaded on a slow link](console-never-loads-on-slow-link.md)
- [The console ran an open twice, or after its expiry](console-open-runs-twice.md)
- [A refusal made the console forget an open that was still in flight](console-refusal-forgets-open.md)
- [A second click on Close missed another client's open](console-second-close-is-duplicate.md)
- [The console let an open run after a later close](console-sends-withdrawn-open.md)
- [The console shows stale or wrong state](console-shows-stale-or-wrong-state.md)
- [An extreme time in `contacts.json` overflowed](contact-file-overflows.md)
- [`inbox --after` skipped messages of a controller that had lost its disk](controller-cursor-after-lost-disk.md)
- [A controller's socket once refused connections](controller-socket-refused-once.md)
- [A power loss took the database of a pump that had started from a copy](copied-directory-is-not-synced.md)
- [The correction of a host's clock hid an overdue valve](corrected-clock-hides-overdue-valve.md)
- [A corrected site name merged two sites for good](corrected-name-merges-sites.md)
- [A corrupt anchor made send times 4,096 s early](corrupt-anchor-shifts-send-times.md)
- [A corrupt order of a closed duty key returned as evidence](corrupt-duty-order-returns-as-evidence.md)
- [Two corrupt ledger copies give a borrower's readings to its lender](corrupt-ledger-names-wrong-pump.md)
- [A corrupt record or page header lost messages in silence](corrupt-message-skipped-in-silence.md)
- [A corrupt or refused order lost its effect](corrupt-or-refused-order-is-forgotten.md)
- [A node with a corrupt order and a long backlog never regained its key](corrupt-order-behind-many-ids.md)
- [A counted gap hid one without a count](counted-gap-hides-uncounted-one.md)
- [Cursors changed, fell or skipped after a restore](cursors-after-a-restore.md)
- [A cut-off pump's API kept answering "Yes"](cut-off-pump-says-yes.md)
- [A stall of the daemon dropped waiting MQTT commands](daemon-stall-drops-mqtt-commands.md)
- [A damaged page of a minor table stopped the pump](damaged-auxiliary-table-stops-pump.md)
- [A damaged page of `clock_spans` stopped all readings of a restored pump](damaged-clock-spans-stop-readings.md)
- [Readers took a damaged inbox for data](damaged-inbox-read-as-data.md)
- [One damaged page stopped the readings of all controllers](damaged-page-stops-all-readings.md)
- [One damaged page stopped every close, or ended the daemon](damaged-page-stops-close.md)
- [A damaged position made readers skip messages](damaged-position-skips-readings.md)
- [A flipped bit changed a program, a run or an auxiliary row unnoticed](damaged-program-runs.md)
- [One bit of a controller's record took the pump's key](damaged-record-takes-pumps-key.md)
- [A flipped bit in a finished run cleared its alarm, and hid the run](damaged-run-clears-alarm.md)
- [A valve command read freed memory](dangling-method-reference.md)
- [Dead valves delayed the rest of their block](dead-valves-delay-block.md)
- [Closes for dead valves made the pump refuse every open](dead-valves-fill-queue.md)
- [The deadline check ignored the overload of a reading's former pump](deadline-before-a-move.md)
- [The deadline check exempted more than the promises do](deadline-exemptions.md)
- [A migration that waited for space blocked a large pump](deferred-migration-blocks-pump.md)
- [A delayed open was stored after a later close](delayed-open-overrides-close.md)
- [A delayed stream request shifted the send times of a whole backlog](delayed-request-shifts-send-times.md)
- [A test of the descriptor limit timed out under load](descriptor-test-races-the-start.md)
- [The loss of a log's whole newest page was not reported](destroyed-newest-page.md)
- [A short pump outage hid a low battery and `key_contested`](device-report-lost.md)
- [A downgrade misread new records](downgrade-misreads-new-records.md)
- [An order that drops a standby left its close undelivered](dropped-standby-strands-close.md)
- [A run that watered nothing is complete](dry-run-is-complete.md)
- [Two late datagrams stopped a node's transmitter](duplicate-datagram-stops-transmitter.md)
- [Four faults around duty keys](duty-key-bookkeeping.md)
- [A duty order that crosses a delegation was lost without an alarm](duty-order-crosses-delegation.md)
- [Two duty orders with one id split the mesh](duty-orders-with-one-id.md)
- [The readings of a controller's earlier disk were lost without a gap](earlier-disk-without-gap.md)
- [A restart soon after an order lost the record of its ids](early-restart-forgets-corrupt-order.md)
- [A lender's open runs after the borrower's close if no node in range knows of the loan](emptied-controller-forgets-loan.md)
- [An emptied pump ignored most proofs of its loss](emptied-pump-ignores-proof.md)
- [`valve open --block ""` opened the valves of the block `-`](empty-block-name-opens-valves.md)
- [An empty disk was reported as restored](empty-disk-reported-as-restored.md)
- [`--request-id= --wait` took `--wait` for the id](empty-option-takes-next-argument.md)
- [An empty `--output` wrote the identities into the current directory](empty-output-directory.md)
- [`provision -o ''` wrote secret identities into the current directory](empty-path-option.md)
- [An empty pump served a thief in a farm's first 7 days, and so did one with only revoked controllers](empty-pump-always-waits.md)
- [After a pump had started empty, no pump excused a dead one](empty-pump-never-excuses-dead-pump.md)
- [A pump with an empty disk said "Yes" before it learned of a spare](empty-pump-says-yes-too-early.md)
- [A pump with an empty or rolled-back disk served a thief](empty-pump-serves-thief.md)
- [With over 32 pumps, routes to dead ones counted to infinity](evicted-route-counts-to-infinity.md)
- [A controller's inbox lost valve commands at a restart](evicted-valve-commands.md)
- [The example device never got past a lost message](example-never-passes-inbox-gap.md)
- [Expedited packets were the slowest under overload](expedited-packets-are-slowest.md)
- [An incremental export skipped readings after a restore](export-after-restore-skips-readings.md)
- [A merged export decoded some rows with an outdated codec](export-mixes-outdated-codec.md)
- [An export by site and time took minutes after a controller had moved](export-of-former-site-hangs.md)
- [`export --after` gave an SQL error on a pruned backup of 0.2.0](export-of-pruned-released-backup.md)
- [`export` refused the backups of both releases](export-refuses-released-backup.md)
- [A backup of version 0.1.0 could not be exported from read-only media](export-writes-beside-first-backup.md)
- [`export --irrigation` and `coverage` refused backups of 0.1.0 to 0.3.0](exports-refuse-older-backups.md)
- [Retries on a dead link used up the budget for route requests](failed-requests-use-budget.md)
- [A failed sync made later commits non-durable](failed-sync-then-power-loss.md)
- [A wipe that failed twice left an earlier key on flash](failed-wipe-waits-for-next-key.md)
- [An applied close was `refused`, and a delivered message had `delivery: none`](failed-write-hides-delivery.md)
- [Beacon searches started without any interference](false-beacon-searches.md)
- [A node was `running` an image that it never installed, and counts were false](false-image-states.md)
- [`readings_lost` claimed losses that the pump could not know of](false-readings-lost-alarm.md)
- [field_device.py exited with the actuator on if its first write failed](field-device-exits-at-start.md)
- [The example client left the actuator on](field-device-leaves-actuator-on.md)
- [A stop signal could hang `field_device.py` or leave its actuator on](field-device-signal-races.md)
- [field_device.py removed bytes from binary readings](field-device-strips-binary-readings.md)
- [Final command states changed](final-valve-state-changes.md)
- [A new borrower's message failed after 8 moves](first-loan-after-eight-moves.md)
- [A flash of 0.1.0 did not show what a corrupt order revoked](first-release-forgets-corrupt-order.md)
- [Many revoked ids hid a corrupt order](floor-misses-lost-id.md)
- [A site list without this pump was used](foreign-site-list-is-used.md)
- [A forged rank closed a cycle of next hops](forged-rank-closes-cycle.md)
- [Forged beacons falsified a neighbour's sample phase](forged-sample-phase.md)
- [Earlier forgeries kept a genuine order out](forgeries-keep-order-out.md)
- [A successor that had once borrowed the controller raised no gap](former-borrower-as-successor.md)
- [A pump never got back the readings of a controller that had left it](former-pump-not-refilled.md)
- [A former pump waited for a refill from a lost disk](former-pump-waits-for-lost-disk.md)
- [A full disk stopped a restart and pruning](full-disk-stops-start-and-pruning.md)
- [A full disk on a controller's host stopped messages and opens](full-host-disk-stops-opens.md)
- [At the limit of revoked ids, a duty key cannot be voided (open)](full-ledger-blocks-take-over.md)
- [A submit that a full log refused took the node's key](full-order-log-takes-key.md)
- [With a full outbox, a restart changed `closed_by`](full-outbox-changes-closed-by.md)
- [A full queue refused a controller's first close](full-queue-refuses-first-close.md)
- [A further copy of a controller's disk erased a true gap, or kept a false one](further-copy-erases-gap.md)
- [A reading from the future stopped `prune` silently](future-reading-blocks-prune.md)
- [A gap is too large after a file system is rolled back and forth](gap-after-file-system-rollback.md)
- [A gap stayed after a flash image was restored in place](gap-after-restore-in-place.md)
- [A successor counted readings that had reached the next pump](gap-counts-backfill-that-moved-on.md)
- [An intact pump counted readings that a borrower had](gap-counts-skipped-readings.md)
- [A new pump counted unreadable messages that the previous one had](gap-counts-unreadable-messages-of-another-pump.md)
- [A gap counted readings that no pump had acknowledged](gap-counts-unsent-readings-after-restore.md)
- [A gap omits all but 8 ranges of a controller's earlier disks](gap-omits-orphan-ranges.md)
- [Two successors counted the same lost readings](gap-on-two-successors.md)
- [A gap remained after its readings had arrived](gap-remains-after-refill.md)
- [A group command succeeded while a valve stayed open](group-command-misses-valves.md)
- [A close was dropped as a duplicate of a block's command](group-request-id-collision.md)
- [A controller in a failover confirmed only with its next reading](guest-confirms-late.md)
- [A controller of another pump withheld a pump's result](guest-withholds-a-result.md)
- [A heal after many large orders misses its 60 s](heal-after-many-orders-is-late.md)
- [The table of heard devices dropped ids in silence](heard-device-limit.md)
- [Past 250 ids of duty keys, the root's order did not bring the key back](held-duty-ids-refuse-order.md)
- [A pump below its reserve called a running open `cancelled`](held-record-cancels-open.md)
- [A moved controller's first hello was discarded by relays](hello-discardable-after-a-move.md)
- [Relays dropped the hello of a restarted controller as a duplicate](hello-dropped-as-duplicate.md)
- [The limit on open valves counted wrongly](host-boot-counts-ended-opens.md)
- [The API refused a long header line and accepted unknown parameters](http-limits-and-parameters.md)
- [HTTP requests could take all of the node's connections](http-requests-take-all-connections.md)
- [An identity for another pump that is installed at the upgrade copies the log](identity-change-at-upgrade.md)
- [An unused route could stay on a cycle](idle-route-cycle.md)
- [`submit` succeeded for a return that the nodes ignored](ignored-return-succeeds.md)
- [A firmware image reached a revoked node](image-overtakes-revocation.md)
- [`fieldmesh inbox` ignored `--timeout`](inbox-ignores-timeout.md)
- [A client that resumed from its cursor missed acknowledged messages](inbox-resume-skips-messages.md)
- [A reader from a lost disk passed pruned messages unnoticed](inbox-skips-pruned-after-lost-disk.md)
- [After 64 commands without effect, the pump closed a running valve](ineffective-commands-hide-position.md)
- [A forgery penalty passed to the next neighbour](inherited-forgery-penalty.md)
- [An unreported insider stops the traffic of honest nodes](insider-sinkhole.md)
- [An installer's `exec kill $PPID` did not always restart the daemon](installer-signal-is-lost.md)
- [An installer with its own process group survived its timeout](installer-survives-its-timeout.md)
- [An interrupted `cluster up` blocked its directory](interrupted-cluster-up.md)
- [Interrupted evictions filled a controller's control log for good](interrupted-eviction-fills-log.md)
- [An expired open hid `irrigation_interrupted`](interruption-alarm-hidden.md)
- [The irrigation record has wrong minutes, rows and requesters](irrigation-record-is-wrong.md)
- [A pump without a key said that it had sent a close](keyless-pump-claims-close.md)
- [Each kill during a file's replacement left a temporary file](killed-writes-leave-temporary-files.md)
- [A cancellation with the last free serial could not be repeated](last-cancellation-cannot-be-repeated.md)
- [Late answers to order requests were dropped](late-answers-dropped.md)
- [Messages are late on long lossy strips](late-messages-on-strips.md)
- [A late replay was taken for a step of the clock](late-replay-is-taken-for-a-clock-step.md)
- [A new command cleared `overdue`](later-command-clears-overdue.md)
- [A lender failed untransmitted messages after a loan](lender-fails-messages-after-loan.md)
- [A pump without the move order showed `closed` for an open valve](lender-without-order-shows-closed.md)
- [The limit on open valves miscounts](limit-miscounts.md)
- [A line that lacks a full order log adopts late](line-without-full-order-log-is-late.md)
- [A link waited for minutes after a long partition](link-after-long-partition.md)
- [Insiders could leave a link with two keys](link-keeps-different-keys.md)
- [A pump blocked a listed relay while its other controllers were lent](listed-relay-blocked-during-loan.md)
- [The end of a loan failed the wrong commands](loan-end-fails-commands.md)
- [`lockout` added a step back of the clock to a controller's silence](lockout-age-follows-clock-step.md)
- ["All reachable" called running devices silent](lockout-excuses-running-devices.md)
- [The lockout answer forgot devices that it had counted](lockout-forgets-heard-devices.md)
- [The lockout answer forgot a spare pump](lockout-forgets-spare-pump.md)
- [Late answers, shifted times and lost evidence around `lockout`](lockout-minor-answers.md)
- [`lockout` printed a JSON exception for a daemon of 0.2.0](lockout-of-older-daemon.md)
- ["Yes" while a controller still obeyed a revoked pump](lockout-omits-device.md)
- [A long lockout question could challenge two groups of pumps in turn for ever](lockout-question-never-ends.md)
- [A lockout test cut the farm before every pump had seen it](lockout-test-cuts-too-early.md)
- [Wrong lockout answers from old tables and old disks](lockout-wrong-answers.md)
- [`lost_messages_total` could decrease](lost-messages-counter-decreases.md)
- [The fail-safe missed a lost pump disk](lost-pump-disk-leaves-valve-open.md)
- [A position stayed unknown for a minute after an applied command](lost-query-delays-position.md)
- [Lost readings had no gap, or too small a count](lost-readings-without-gap.md)
- [A battery at exactly 20% was low in one view and not in the others](low-battery-has-two-thresholds.md)
- [A low or failing disk stopped handshakes, and with them commands](low-disk-stops-commands.md)
- [Four malformed requests got a wrong answer](malformed-requests-accepted.md)
- [A request without backoff slots aborted the sanitizer build of the medium](medium-backoff-clamp.md)
- [The medium's socket was connected only once](medium-socket-connected-once.md)
- [A merged export took an outdated site list](merge-takes-outdated-site-list.md)
- [Merged periods shared readings, or read all history](merged-periods-share-readings.md)
- [A retried message arrived twice after a lost pump disk](message-retry-after-lost-pump-disk.md)
- [A message or close that is retried at another pump runs again](message-retry-at-another-pump.md)
- [A loan that the controller missed dropped its close](missed-loan-drops-close.md)
- [A missing site list stopped the packaged station](missing-site-list-stops-station.md)
- [A mistaken `replace` could not be withdrawn](mistaken-replacement.md)
- [A move copied old readings to another pump](move-copies-old-readings.md)
- [A move started an image that was activated for another pump](move-starts-image.md)
- [`--moved-at` changed the dates of other sites' moves](moved-at-redates-other-moves.md)
- [A backlog on a narrow link blocked MQTT commands](mqtt-backlog-blocks-close.md)
- [A large MQTT response ended the connection](mqtt-large-response-ends-connection.md)
- [MQTT lost readings in a broker crash](mqtt-loses-readings-in-broker-crash.md)
- [The bridge made no progress under commands or over short connections](mqtt-readings-make-no-progress.md)
- [`state/conn` stayed `online` after a power loss](mqtt-state-stays-online.md)
- [A named lockout lost "All reachable" after a restart and a later order](named-lockout-loses-its-answer.md)
- [A fault of the node failed a good image, and a bad image or serial stopped updates](node-fault-fails-image.md)
- [One damaged old reading stopped exports of later periods, and `prune`](old-damage-stops-recent-export.md)
- [Upgraded nodes delivered nothing over a medium of 0.2.0](old-medium-carries-nothing.md)
- [An old open runs again after a lost pump disk](old-open-id-runs-again.md)
- [A backup's two stores beside the pump's own `node.json` served a thief](older-stores-serve-thief.md)
- [A valve opened after its close was confirmed](open-after-confirmed-close.md)
- [An open that was dated too late ran after a later close](open-dated-too-late.md)
- [An open ran after another pump's close was confirmed](open-outlives-a-loan.md)
- [A number with a leading zero was read as octal](options-read-as-octal.md)
- [An order's answer was retried without end over a weak link](order-answer-is-retried-for-ever.md)
- [Three commands signed something else than they said](orders-signed-less-than-stated.md)
- [No final key followed a take-over, a withdrawal or the only pump's replacement](orders-without-final-key.md)
- [A gap in the outbox cost a scan for each missing number](outbox-gap-scanned-for-each-number.md)
- [The outbox held less than ten hours](outbox-short-of-ten-hours.md)
- [An outdated authority's moves were ignored, or ended other moves](outdated-authority-moves.md)
- [With over 32 dead pumps, `lockout` never said "All reachable"](over-32-dead-pumps-are-not-excused.md)
- [An overloaded pump gives its lockout answer late (open)](overload-delays-lockout.md)
- [An overloaded pump's retries starved keys and other pumps in a yard](overload-starves-yard.md)
- [The refill of an overloaded pump outlasts its scenario](overloaded-pump-refills-late.md)
- [States beyond the id limit wore out the flash](oversized-order-wears-flash.md)
- [A pump discarded its own write-ahead log, with acknowledged readings](own-log-taken-for-foreign.md)
- [An MQTT open after a close of all valves was refused](own-work-taken-for-broker-stall.md)
- [Timeouts towards a dead pump started route checks towards its standby](owner-timeouts-check-standby.md)
- [The package lacked the known issues, and had dead links](package-lacks-known-issues.md)
- [The package's units broke a restore, and an upgrade started a stopped node](package-restore-and-upgrade.md)
- [Backups of the package's layout had no site list](packaged-backup-lacks-site-list.md)
- [Commands did not find the site list under the systemd units](packaged-site-list-not-found.md)
- [Packets were lost at the front of a new key](packets-lost-at-the-key-front.md)
- [A byte order mark became part of the passphrase](passphrase-file-with-byte-order-mark.md)
- [A pause leaves water running, or comes late](pause-leaves-valve-open.md)
- [An open that waited in a paused broker ran after its expiry](paused-broker-hides-wait.md)
- [A paused pump dated an old contact as new](paused-pump-dates-old-contact-as-new.md)
- [A pending setting undoes a later unset](pending-setting-undoes-unset.md)
- [An original directory was taken for a restored copy](permissions-taken-for-restore.md)
- [Concurrent pings made the daemon refuse closes](pings-refuse-closes.md)
- [A POST ignored its query](post-ignores-query.md)
- [Three power cuts or a vanished neighbour failed a good image](power-cuts-fail-image.md)
- [Silent valves keep a program from opening the others](program-opens-one-at-a-time.md)
- [A rerun of `provision` did not complete an interrupted run](provision-rerun.md)
- [`prune` deleted readings that were seconds old](prune-deletes-new-readings.md)
- [The socket's `prune` deleted unread messages after a restore](prune-with-cursor-from-before-restore.md)
- [After a step forward, a `complete` interval began in the pruned period](pruned-period-is-complete-after-step.md)
- [Pruning deleted recent commands and readings after a wrong clock](pruning-trusts-dates.md)
- [A pump kept blocking devices whose orders were never submitted](pump-blocks-listed-devices-for-ever.md)
- [A pump's rolled-back image drops an undelivered close](pump-image-drops-close.md)
- [A light pump's packets waited behind the backlog of another pump](pumps-share-a-flow.md)
- [A retried close ran again if it was queued behind another close](queued-close-retries-run-again.md)
- [A read error at a pump's start reused cursors](read-error-reuses-cursors.md)
- [A reader during a restore's first start made a later crash close the open valves](reader-repeats-restore.md)
- [A reading that is in flight at a move reaches both pumps](reading-in-flight-at-a-move.md)
- [A revoked borrower's readings were lost without a gap](reading-overtakes-audit-of-revoked-pump.md)
- [A reboot after 30 silent days raised `clock_wrong`](reboot-after-winter-raises-clock-alarm.md)
- [Receipts for a mismatched neighbour](receipts-for-mismatched-neighbor.md)
- [The first move after a recovery closed every valve](recovery-closes-every-valve.md)
- [Recovery took outdated records](recovery-from-outdated-files.md)
- [A recovery accepted a site list without the ids of the moves](recovery-ignores-ids-in-moves.md)
- [A recovery ignored the site list's revoked ids](recovery-ignores-listed-revocations.md)
- [Recovery missed a replacement by a spare](recovery-misses-installed-spare.md)
- [`recover` repeated a site's withdrawals in the wrong order](recovery-withdraws-out-of-order.md)
- [`pump_refill` required a refill without a path](refill-check-without-a-path.md)
- [The refill of a restored pump ended an opening from after the restore](refill-ends-later-opening.md)
- [A refill lost the send times of the oldest readings](refill-loses-oldest-send-times.md)
- [A refill that had overtaken its audit ended without a gap](refill-overtakes-its-audit.md)
- [Refilled readings lost their send times](refill-without-send-time.md)
- [A refused cancellation ended all final keys](refused-delegation-ends-final-keys.md)
- [A refused or failed message could be delivered](refused-message-delivered.md)
- [A valve stayed open on a controller that could not store an order](refused-order-keeps-valve-open.md)
- [Later readings overtook one that the broker refused](refused-reading-is-overtaken.md)
- [An open that a relay held ran after it was withdrawn](relay-holds-withdrawn-open.md)
- [From an office, an open yielded to a close that had already ended](remote-open-yields-to-finished-close.md)
- [A removed route was never retracted](removed-route-not-retracted.md)
- [A repeated command omitted what its lost output had carried](repeated-command-omits-pending-orders.md)
- [A repeated table closed every valve after a recovery](repeated-table-skips-versions.md)
- [A replayed hello spoiled a handshake](replayed-hello-spoils-handshake.md)
- [A closed valve stayed `open` after a duplicate hello](replayed-hello-stops-valve-query.md)
- [A reply exceeded the socket's line](reply-exceeds-line.md)
- [One route request exhausted a pump's sequence counter](request-exhausts-sequence.md)
- [A controller forgot its only request id](request-id-forgotten.md)
- [A route request turned the relays around](request-turns-relays-around.md)
- [A simulation said that each pump needs 180 neighbours](required-neighbors-count-a-rotation.md)
- [A reset made an image `running` before its confirmation was durable](reset-skips-confirmation-sync.md)
- [A restart before the first refill made a cursor skip readings](restart-before-refill-skips-readings.md)
- [A controller's restart forgot which messages had been read](restart-forgets-read-messages.md)
- [The proof after a restart misjudged who had been a standby](restart-proof-misjudges-standbys.md)
- [A restart made a waiting pump serve a withheld image](restart-releases-withheld-image.md)
- [The warning of a restart caused queries for minutes](restart-warning-lasts-for-minutes.md)
- [A cursor skipped readings after a restore of a disk that 0.3.0 had started empty](restore-before-refill-skips-readings.md)
- [A restored pump had no token files](restore-deletes-new-tokens.md)
- [A restore dropped programs and files, and ran under a station](restore-drops-programs-and-files.md)
- [A second fault of an emptied pump hid an emptied controller's loss](restore-forgets-first-contact.md)
- [A restore forgot revocations](restore-forgets-revocations.md)
- [A restore forgot the ids of a void duty key](restore-forgets-void-duty-ids.md)
- [One restore raises `readings_unverified` for new controllers](restore-raises-unverified-gaps.md)
- [A restore delivered a message that had failed unsent](restore-revives-failed-message.md)
- [A restore brought back programs that were all deleted](restore-revives-last-deleted-program.md)
- [A restore rolled the site list back](restore-rolls-back-site-list.md)
- [A restore for a downgrade wrote a `service.db` that 0.4.0 refuses](restore-upgrades-service-state.md)
- [A restored authority revoked the wrong device](restored-authority-stale-records.md)
- [A restored authority accepted an edited site list, and activated an outdated block](restored-authority-trusts-too-much.md)
- [A restored controller's lost readings had no gap](restored-controller-hides-gap.md)
- [A restored controller ran an open again, or reported it as `expired`](restored-controller-repeats-open.md)
- [Two kinds of restored copy were not detected](restored-copy-not-detected.md)
- [Restoring only `station.db` lost an accepted close](restored-database-drops-close.md)
- [A restored database called an open `refused` although it had run](restored-database-refuses-open.md)
- [Retention deleted unpublished readings](retention-deletes-unpublished.md)
- [No `retire` event followed a refused order](retire-event-missing.md)
- [Retired duty keys can leave no room for a revocation (open)](retired-keys-take-room.md)
- [A retry was refused after the end of a loan](retry-refused-after-loan.md)
- [`move --back` left a replacement on loan](return-skips-replacement.md)
- [A return sent a reassigned controller to its former pump](return-to-former-pump.md)
- [A gap counted readings that the pump had](returned-original-leaves-false-gap.md)
- [A revocation ended a refill without a gap](revocation-ends-refill-without-gap.md)
- [`revoke --file` refused lists that a roster would pass](revocation-list-refused.md)
- [A revoked borrower's evicted readings raised no alarm](revoked-borrower-without-gap.md)
- [A revoked controller kept its valve open if its own epoch was not lower](revoked-controller-ahead-keeps-valve-open.md)
- [Two revoked controllers confirmed a restored pump](revoked-nodes-confirm-restore.md)
- [A program opens a valve that a standby has closed](rollback-hides-standby-close.md)
- [A rollback to the end of a boot raised no alarm](rollback-to-stopped-copy-raises-no-alarm.md)
- [`4.900` metres was read as 4.9](roster-ambiguous-period.md)
- [Ordinary roster edits split a history, chose the wrong pump or were refused](roster-edits.md)
- [Rotation deleted the only copy of programs that nobody had deleted](rotation-deletes-only-copy-of-programs.md)
- [Scheduled backups deleted the only copy of readings and commands](rotation-deletes-only-copy.md)
- [A rotation hid that a pump's flash was older than its database](rotation-hides-old-flash.md)
- [32 requests for the rotation's progress made closes fail](rotation-requests-block-close.md)
- [The answer to a route request waited behind background frames](route-answers-deferred.md)
- [Removed routes delayed route requests](route-table-growth.md)
- [Devices above a table's header were dropped](rows-above-the-header.md)
- [A program opens a valve after a close](run-undoes-close.md)
- [Runs hide or invent failures](runs-hide-or-invent-failures.md)
- [Controllers never found a far pump](searches-and-routes-share-a-table.md)
- [A restore of a later backup kept the programs of an earlier one](second-restore-keeps-older-programs.md)
- [A second restore of `station.db` refused to start](second-restore-refuses-to-start.md)
- [Send times were wrong by the length of a pump's restart](send-time-after-pump-restart.md)
- [A send time was further off than its `sent_error_us`](send-time-exceeds-its-bound.md)
- [A send time was minutes outside its bound](send-time-outside-its-bound.md)
- [Series and codecs give wrong values](series-and-codecs-give-wrong-values.md)
- [`service.db` stopped backups and pruning](service-database-stops-tools.md)
- [New readings waited for a whole unordered refill](short-unordered-ranges-delay-readings.md)
- [The authority signed a move that no node could store](signed-move-overflows-log.md)
- [Sessions of departed neighbours blocked new links](silent-sessions-block-links.md)
- [Opening block B also opened block B'](similar-blocks-open-together.md)
- [A query by site got `cursor_pruned` although none of its readings was pruned](site-cursor-refused-after-prune.md)
- [A query by site omitted readings or returned another site's](site-history-joined-by-name.md)
- [A change of the site list disabled every codec](site-list-change-disables-codecs.md)
- [A site list that failed to load once was never loaded](site-list-not-reloaded.md)
- [Pages of a site's readings skipped some](site-pages-skip-readings.md)
- [A pump refused readings from before a skip](skipped-readings-refused.md)
- [A skipped order with moves closed every valve of the farm](skipped-table-closes-every-valve.md)
- [A CSV export was aborted for a slow client](slow-export-is-aborted.md)
- [Slow HTTP clients hung the station](slow-http-clients-block-station.md)
- [A pump refused opens after its full disk had been freed](slow-migration-refuses-open.md)
- [Spares got the wrong pump, or blocked a lockout](spare-installation.md)
- [A spare's leftover row overwrote the site that it had taken over](spare-row-overwrites-site.md)
- [A spare at a revoked controller's site split its history](spare-splits-revoked-site.md)
- [Spoofed key offers suppressed real ones](spoofed-offers.md)
- [A stall after a restore was caused by the test's frame tap](stall-caused-by-frame-tap.md)
- [A stalled export kept the daemon from starting with a new database](stalled-export-blocks-new-database.md)
- [In a saturated yard, a controller's only next hop waited behind every new link](stalled-uplink-starves.md)
- [A stalled write opened the valve after the expiry](stalled-write-opens-late.md)
- [A close at a standby is dropped when the controller returns first](standby-close-is-dropped.md)
- [A standby's restart closes valves, and a cancel withdraws its close](standby-restart-closes-valve.md)
- [Controllers used other standbys than the authority showed](standbys-differ-from-authority.md)
- [A start is skipped, hidden or late](start-is-skipped.md)
- [The station dropped the id of a cancel](station-drops-cancel-id.md)
- [After a step back, a silent controller's coverage returned to the wrong clock](step-back-extends-silent-coverage.md)
- [A step back of the clock hid readings from `/recovery`](step-back-hides-lost-readings.md)
- [An orderly stop repeated an alarm whose command succeeded](stop-repeats-alarm-command.md)
- [`storage_error` outlasted the fault](storage-error-outlasts-fault.md)
- [A repeated submit named a neighbour without the order](submit-names-stale-replica.md)
- [A replacement inherited `out_of_service`](successor-inherits-out-of-service.md)
- [A replaced pump's successor reused its cursors](successor-reuses-cursors.md)
- [A simulation's summary showed the end of the run as a lockout](summary-claims-lockout.md)
- [After a power cut of many pumps, summaries saturated the mesh without end](summary-storm.md)
- [After a suspend of its host, a pump took an old record for a new one](suspended-pump-accepts-old-record.md)
- [The controller table showed a valve's stored position after a restart on a failing disk](table-ignores-unstored-doubt.md)
- [`take-over` retired the duty key, and its preview denied that](take-over-retires-duty-key.md)
- [A theft soon after a former pump's revocation raises a false `readings_lost`](theft-after-revoked-pump-claims-loss.md)
- [Several revoked thieves delay a yard's traffic](thieves-jam-yard.md)
- [A truncated database started, and a backup verified a damaged index](truncated-database-starts.md)
- [A truncated site list stopped the station at every start](truncated-site-list-stops-station.md)
- [A faulty controller can add ranges without a bound (open)](unbounded-ranges.md)
- [An interrupted export looked complete over HTTP/1.0](unchunked-export-looks-complete.md)
- [An unconfirmed pump confirmed another](unconfirmed-pump-confirms-another.md)
- [An unconfirmed restore closed the valves at each start](unconfirmed-restore-cancels-opens.md)
- [A copy of an unheard copy hides lost readings](unheard-copy-hides-gap.md)
- [A valve stayed `unknown` for 60 s after both ends restarted](unknown-after-both-restart.md)
- [A command stays `unknown` although its report arrives](unknown-before-the-report.md)
- [A controller that was never moved cancelled a valid open](unmoved-controller-cancels-open.md)
- [A pump disk that failed reads stopped `close --all` and every close through the station](unreadable-disk-stops-close-all.md)
- [Properties without a seed, and a verdict that was matched too loosely](unseeded-properties.md)
- [Weak or short interference on channel 0 stopped a rotation](unsensed-interference-stops-rotation.md)
- [A restored pump acknowledged an open that was never sent](unsent-command-acknowledged.md)
- [A close that had overtaken the stream ran again after a lost pump disk](unstored-close-runs-again.md)
- [A duty order that the flash refused was denied, dropped or awaited for ever](unstored-duty-order.md)
- [Several commands gave misleading or unusable answers](unusable-operator-messages.md)
- [An upgrade counted readings that an earlier successor had](upgrade-counts-inherited-readings.md)
- [After an upgrade, the readings of an earlier disk were lost without a gap](upgrade-forgets-earlier-disk.md)
- [An upgraded controller was taken for one with another disk](upgrade-looks-like-another-disk.md)
- [`prune` could not free a disk that was full at an upgrade](upgrade-on-a-full-disk.md)
- [A pump that was upgraded first withheld the next activation](upgraded-pump-withholds-activation.md)
- [A usage error passed terminal escapes through](usage-error-passes-escapes.md)
- [Many valve events stopped the MQTT bridge over short connections](valve-events-block-mqtt-readings.md)
- [Outcomes without a report published no event](valve-outcome-without-event.md)
- [`fieldmesh valve` did not say that a request was a duplicate](valve-output-hides-duplicate.md)
- [A valve report published no event](valve-report-without-event.md)
- [A closed valve stayed `open` under steady readings](valve-statement-under-load.md)
- [The pump reported `expired`, `cancelled` and `closed` without proof](valve-states-without-proof.md)
- [A waiting cancel withdrew a later close](waiting-cancel-withdraws-close.md)
- [A waiting MQTT open ran after its client's close was discarded](waiting-open-outlasts-discarded-close.md)
- [A node had no route although a linked neighbour had one](weak-neighbor-route-unknown.md)
- [31 days without a message raised `clock_wrong`](winter-raises-clock-alarm.md)
- [A withdrawal changed other devices' identities in silence](withdrawal-changes-other-identities.md)
- [Withdrawing a replacement forgot the thief's revocation](withdrawal-forgets-earlier-revocation.md)
- [A withdrawal forgot a revocation that another order repeated](withdrawal-forgets-repeated-revocation.md)
- [Withdrawing a replacement did not undo all of it](withdrawal-leaves-changes.md)
- [A withdrawn id stayed in `sites.json`](withdrawn-id-stays-in-site-list.md)
- [A withdrawn image started after a restart, or beyond a node that withheld its successor](withdrawn-image-starts.md)
- [A withdrawn replacement closed valves at a later order](withdrawn-table-stays-in-history.md)
- [The order of a wrapped log was guessed](wrapped-log-order.md)
- [A yard under interference delivered a few readings late](yard-under-interference-is-late.md)
- [A zeroed token file was a valid token](zeroed-token-is-accepted.md)
