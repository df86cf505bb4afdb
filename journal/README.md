# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its day;
the [manual](../README.md#documentation) describes today's. A `.patch` beside an entry is a rejected design, and one in `reproduction-patches/` adapts a bug's script to a change of behaviour. [Bug records](bugs/README.md) are listed separately.

## Background and measurements

- [What we took from Thread, Wi-SUN and authenticated broadcast](prior-art.md)
- [The baseline](baseline.md)
- [The corrected radio and processor model, and the baseline](corrected-model.md)
- [What is worse than at ea10695](release-trade-offs.md)
- [What the new transport costs](transport-redesign-cost.md)
- [One radio protocol version for the whole release](protocol-version-7.md)
- [Which interfaces grow with the farm](interface-scaling.md)
- [Where the store, the tests and the code for old files live](source-layout.md)
- [What a report may leave out](report-figures.md)
- [The district: three storms, and what is still missed](district.md)
- [Where the district's time goes](district-time.md)
- [Protocol version 8 is in the labels](protocol-version-8.md)
- [What the fixes since 0.4.0 cost the main job](cost-of-the-proofs.md)

## Orders, keys and the lockout

- [Bounding key replacements](competing-keys.md)
- [A final key](final-key.md)
- [A duty key that nodes can bound](duty-key.md)
- [Key offers, and relaying before the signature check](key-spreading.md)
- [The key front](key-front.md)
- [Waking the mesh ahead of the key](wake-wave.md)
- [Wake scans that attackers cannot exhaust, and transmitters beside a pump](wake-scans.md)
- [An attack on the wake-up, written without its design](false-wake.md)
- [Flooding large orders](order-broadcast.md)
- [Order format and compaction](order-format-and-compaction.md)
- [A branch fetches its missed orders in one sequence](backlog-sequence.md)
- [A revocation state that does not age](revocation-state-that-does-not-age.md)
- [The floor of a node's revocation state](state-floor.md)
- [A rotation's airtime and its slowest nodes](rotation-repair.md)
- [Traffic after a revocation](rotation-recovery.md)
- [The thief's attacks on a rotation](thief-tactics.md)
- [Confirming an order, a restore and a lockout](lockout.md)
- [The lockout answer for 128 pumps, in seconds](summary-overlay.md)
- [A shortest-path tree for each pump's summaries](summary-trees.md)
- [Every start of a pump waits for witnesses](safe-start.md)
- [The last nodes of a rotation](late-adoptions.md)
- [The time per hop of a rotation](rotation-per-hop.md)
- [Where the lockout answer's seconds went](lockout-speed.md)
- [Where the time of a rotation goes](where-the-time-goes.md)
- [Keeping the mesh awake for the confirmations](awake-mesh.md)
- [A final lockout answer needs proof](lockout-proof.md)
- [Summaries that do not answer congestion with more traffic](summary-backlog.md)
- [One short statement from each pump](statements-and-clock-echoes.md)
- [How a pump's statement reaches the others](overlay-records.md)
- [Aggregated confirmations](aggregated-confirmations.md)
- [The authority runs the node's code before it signs](node-model.md)
- [A backlog of orders travels as a stream](order-stream.md)

## Radio, links and battery

- [Calls on a control channel, frames on data channels](medium-access.md)
- [Low power: sampled listening against a synchronized schedule](low-power-designs.md)
- [Samples of 20 us](energy-samples.md)
- [A second control channel that a quiet field hardly pays for](second-control-channel.md)
- [Steady-state current](steady-state-current.md)
- [The busiest relay, and the drain cost](drain-cost.md)
- [Farm lifetime and the list of solar panels](farm-lifetime.md)
- [Link layer: no ephemerals, no stored counters, no ciphertext queue](link-layer.md)
- [Link probes, half-open links and stalled catch-ups](link-probes.md)
- [One scheduler and one neighbour monitor](link-redesign.md)
- [The key travels in the handshake's bursts](handshake-introduction.md)
- [Crowds](crowds.md)
- [A pump's radio on a serial line](serial-radio.md)
- [Where a busy relay's charge goes](relay-current.md)
- [The air that links take](link-air.md)

## Routing and congestion

- [Forwarding under backlog and faults](forwarding.md)
- [The cost of forwarding a reading](forwarding-cost.md)
- [An expanding search instead of tunnels](path-search.md)
- [Recovery from the loss of a busy relay](relay-loss.md)
- [Routes that follow delivery](route-checks.md)
- [Routes after a sinkhole's revocation](route-renewal.md)
- [Routes with 128 pumps](route-scope.md)
- [Route storms without a thief](route-storms.md)
- [Long strips on the slowest profile](long-strips.md)
- [Bottleneck relays on the slowest profile](bottleneck-relays.md)
- [Congestion and recovery](congestion.md)
- [One congestion control](congestion-control.md)
- [One overloaded pump](overload.md)
- [A pump within its capacity beside an overloaded one](shared-overload.md)
- [Removing the routes to a failed pump](route-withdrawal.md)
- [The air around a pump](air-around-a-pump.md)
- [Routing under the district's load](air-for-traffic.md)
- [The crossings of a congested strip](crossings-of-a-strip.md)

## Readings, valves and failover

- [The end-to-end transport](transport.md)
- [One inventory replaces refill, backfill, audits and inferred losses](range-reconciliation.md)
- [Recovery from outages, attacks and overload](end-to-end-recovery.md)
- [Order across lost disks](lost-disks.md)
- [Send times in a full frame](send-times.md)
- [Failover to a standby](failover.md)
- [The failover of a large cell](failover-of-a-large-cell.md)
- [Moving controllers by a signed order](pump-assignments.md)
- [Valve commands without a wall clock](valves.md)
- [Valve commands by compare-and-set](valve-compare-and-set.md)
- [When a block's command counts as complete](block-membership.md)
- [A close of all valves, and a single close behind it](close-of-all-valves.md)
- [A year of commands](command-history.md)
- [Irrigation programs](irrigation-programs.md)
- [Settings](settings.md)
- [What a program's open must prove](run-proof.md)
- [Coverage and alarms across clock steps](coverage-across-clock-steps.md)
- [Making room in a log after any number of failed attempts](making-room.md)

## Firmware

- [Flash storage on a controller](flash-storage.md)
- [What the Cortex-M4 image contains](firmware-image.md)
- [Running and measuring the Cortex-M4 image in CI](firmware-costs.md)
- [Making room in the controller's image](firmware-size.md)
- [Updates over the air](updates-over-the-air.md)
- [What proves that an installer has run](installer-outcomes.md)

## Authority, daemon and station

- [Provisioning](provisioning.md)
- [Authority integrity, reused keys and tokens](authority-integrity.md)
- [Passphrases are normalized](passphrase-normalization.md)
- [Misplaced rows and large rosters](roster-positions.md)
- [The daemon, its socket and the pump's database](daemon.md)
- [Reports, gaps and clones](diagnostics.md)
- [The station's interfaces](station.md)
- [The station's HTTP front end](http-front-end.md)
- [The console behind a proxy](console-behind-a-proxy.md)
- [What the MQTT bridge does with a publication that the broker cannot take](broker-limits.md)
- [How often Mosquitto saves](broker-save-interval.md)
- [Coverage, gaps and exports in the station](coverage-in-the-station.md)
- [Every start begins a range of cursors](cursor-range-at-every-start.md)
- [A command for restores](restore-command.md)
- [Checksums of rows in `station.db`](row-checksums.md)
- [When one backup holds another](backup-containment.md)
- [What clears an alarm](alarm-evidence.md)
- [Sampling a series after it is filtered](series-sampling.md)

## Simulator and checks

- [The simulator: charged time, power loss inside a handler, and cost](simulator.md)
- [The simulator's memory, and large fields](simulator-memory.md)
- [Making the radio medium fast without changing its results](radio-medium.md)
- [Running scenarios on real processes](real-process-harness.md)
- [Power loss on separate machines](power-loss.md)
- [Checking the promises from a history](history-checks.md)
- [The independent promise check](promise-check.md)
- [Checking the reading and valve invariants on real processes](invariants-on-real-processes.md)
- [Margins in the random campaign](campaign-margins.md)
- [The duration of `make test`](ci-time.md)
- [Reviews of changed tests and checks](test-reviews.md)
- [Which known issues are limits](limits-review.md)
- [Tests that the redesign of readings and valves retired](retired-tests.md)
- [Earlier bugs' scripts after the redesign](reproductions-after-the-redesign.md)
- [Checks of the recovery, and random scenarios at the limits](recovery-checks.md)
- [The random campaign at the limits](campaign-at-the-limits.md)
