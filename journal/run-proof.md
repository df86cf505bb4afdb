# What a program's open must prove

**Problem.** Independent tests found about 30 faults in programs with two causes. A run selected "the commands since its start" by wall time, and it took
every outcome that it did not recognise for an operator's override. Closes at other pumps were inferred from reports, which can go to another pump or wait behind readings.

**Design.**

- The controller counts its valve's movements in the two free bytes of its valve record. The record is saved after each report anyway, so a command costs no further write.
  The pump compares the count in each status with the results that it has stored (`MovementTracker`). The rest is a foreign movement.
- A fail-safe adds 5, one more than a status lists results. So the pump needs no baseline but the last count.
- `valve_events` keeps the latest event of each valve and kind, on the host's boot clock. It is bounded, so it needs no pruning.
- The station decides from those events (`RunDecider`, without I/O). The daemon covers what it learns after the station's snapshot, and refuses an open of an older snapshot.
- The outcome of an open no longer explains anything. Each open without effect is retried, and only an event forbids that.

**Options that were rejected.**

| Option | Why not |
| --- | --- |
| The position of `commands` at the start | A run that is planned late has no such position. It needs a monotonic date for each command anyway, and cancels and fail-safes are not commands. |
| Marks that the station stores at each pass | After an outage across the start, every close of the outage is in doubt, and its valve stays dry. |
| A query of each controller at the start | It fails for the same late runs, and takes 167 s for 3,333 controllers. |
| Every restart of a controller in a run ends its proof | Each battery change would leave a valve dry. |
| The standbys confirm that they closed nothing | The only complete answer to a rollback inside a failover. It needs a new exchange, and a dead standby would leave valves dry. Built later: see the last section. |

**A wrong guess.** A durable count does not reveal a rollback to an image that was taken after the owner's last contact: the count is then the one that the owner knows.
So a restart counts as a movement if the controller has a standby and the pump may have lost it meanwhile (a start of the pump, a move, or 45 s without any controller).
One case remains: only that controller is cut off from a running pump, a standby closes it, and its disk returns to an image from within that cut.

**Cost.** A status has 12 more bytes. Each valve command updates one more row. A valve that restarts during a run and an outage of its pump stays dry, with an alarm.

**Measured** on four shared cores, with 5 ms added to each sync of the pump, for 3,333 valves of which 3,331 are off. The opens were stored 0.8, 1.3 and 1.6 s after the start,
and the closes 1.4, 1.4 and 1.7 s after a pause. In 0.4.0 only about 370 of them ever got an open.
`benchmark_large_block.py` repeats this with 1,666 controllers running. One run of three rounds, on three shared cores, met its limits of 5 s and 3 s.

**What `ProgramFaultTest` found** in the new code.

- A controller's rollback can report a restart for an open that has run to its end, which was then repeated for a few seconds (seed 25725). No retry now follows once the last open may have ended by itself.
- A restart during a move was trusted if the controller had no standby (seed 52732).

It fails under six mutations: no comparison of counts, no wait for the pump's position, a trusted restart in a failover, a foreign movement as an override, an unproven miss, and a stop that skips a valve with a queued open.
The last two passed at first, until it also rolled back the run's record and paused after an operator's open. It uses `RunDecider`, so it cannot be built against 0.4.0.
It has one controller, so it checks the limit by asking for a second valve whenever the first is open. It replays the pumps' commits into SQLite, and compares the irrigation record with each opening.
A second set of seeds adds edits through `ProgramStore`, failed writes at the controller, and a full outbox.
The record's check found a later series that passed as the same log after a rollback (seed 44), and `restart` for an opening whose close the flash had refused.
In 5,000 further seeds it found a report that a failed write had delayed by 5 s (75798), and a refilled report that was dated by another clock (76214).

**One predicate.** `select_unended_opens()` says which opens may hold a valve open, for the status, the limit and a stop. The three earlier tests differed: the limit ignored a late outcome,
and the status counted an `unknown` close without any open.

**A close on a failing flash** is forgotten at the next boot, like one that a rollback removes. The pump's own record, the count in RAM or the distrust of a restart covers it, except within a failover that the pump has not noticed.
That is the remaining case above. The pump may even hear the controller throughout, so distrusting a restart after its silence would not close it.

**What an independent test of the fix found.** A controller that restarted before the status of the run's own open arrived had an unexplained movement, and stayed dry. The pump now waits for that open's report.
A lost disk or a restart during a move was dated at the next status's boot, which could be a plain restart in a later run. It is now dated no later than when the pump found it.
A message that overtook a new session's first page counted as a contact with the previous boot, so a rollback within a failover went unnoticed. Only an advancing counter of the old session counts now.
An outage of the pump covers closes until 3 minutes after its end, so a controller that was off for days is watered.

## Asking the standbys

The distrust of a restart after an outage guessed at a failover from the owner's silence. It missed a cut of one controller, and it left valves dry after outages in which nothing had been closed. It is deleted.
After any restart of a controller, the owner now asks its standbys (`StandbyInquirer`). Only the chosen design was built.

| Option | Result |
| --- | --- |
| The controller marks each failover on its flash | An image from before the mark lacks it, and a failing flash cannot write it. |
| Trust a restart that leaves less than the 45 s of a failover unobserved | A battery change takes longer, and a standby delivers a close for 24 hours after a failover. |
| The controller asks its standbys at each boot | Two more handshakes for each controller in a cold start, and firmware that has no room |
| The standbys list their closes in their summaries | Absence needs a fresh summary from each, which floods the farm, and a block's close has 3,333 entries. |
| The standby answers from its database | It would water after a power cut of the whole farm. But that disk can be rolled back too, or refuse the close's write. |
| The standby answers from its RAM, and its start counts as a close (chosen) | No disk and no wall clock takes part. |

- The answer is an age on the standby's boot clock. The hidden close is dated at that time or at the controller's boot, whichever is earlier, and ignored if a status has followed it.
- The query has a random nonce. The pump's request serial was the first idea, but a relay could predict it, and fetch the answer before the close.
- The owner asks the standbys of the statuses before and after the restart. If two tables of assignments lie between those, the restart has no proof.
- The first boot that a pump hears causes an inquiry only for a run that began before it, so a cold start sends none. That doubt is kept in RAM: after a boot of the host a run distrusts a week, and a stored doubt would leave a new farm dry.
  So it is lost if the pump restarts between that controller's very first contact and its first status. `FirstContactTest` has the expected failure. The count of tables is in RAM too.
  An inquiry at each first contact would end this, for six segments a controller in a farm's first start. That was not built.

**Cost.** A status and a controller's record have 6 more bytes. A restart of a controller with standbys costs one status, and a query and an answer for each standby, which 13 controllers can share.
A valve stays dry, with an alarm, if its controller restarts in a run while a standby is dead, or has restarted in that run too.

## Which pumps may have been a standby

A tester found [five faults](bugs/restart-proof-misjudges-standbys.md) in the choice of standbys. The count of tables missed those that a pump skips, an empty record meant both "none" and "unknown", and each doubt was dated at the controller's boot.

The record now stores the table and the count of revocations under which the pump learned the standbys, and whether it has learned any (`StandbyState`). One rule follows: each pump that may have been a standby counts as a close
at the last time at which it can have been one, unless it answers with an earlier time. For a present standby that is the boot. For a former or an unnamed one it is the controller's confirmation of the present state.

| Option | Result |
| --- | --- |
| A status after each order | It changes the traffic of every rotation, also without programs, and a controller that is cut off gives none. Not built. |
| The standbys from the tables | The pump knows neither a skipped table nor the standbys in a controller's identity. |
| Date the doubt at the confirmation (chosen) | No new segment. The time is in RAM, so after a restart of the pump its start stands for it. |

After two tables, a pump that has had no open of a run since its start still asks nobody, so a farm without programs sends what it did: 60 seeds of `sim --random --moves` have identical histories.

**Cost.** A controller's record has 11 more bytes. A restart in a run leaves a valve dry if unrelated orders in that run could have hidden a standby, or if the pump restarts too and such orders follow the last status.
In a farm with any move, change of standbys or revocation, a controller whose first known boot is in a run stays dry in it.

**What remains.** The first contact, as above. And if neither end knows of an order when they meet, because the pump was off and the rollback has removed it, nothing names the new standby. A proof would need the farm's latest state before each open. That was not attempted.
