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
| The standbys confirm that they closed nothing | The only complete answer to a rollback inside a failover. It needs a new exchange, and a dead standby would leave valves dry. Not built. |

**A wrong guess.** A durable count does not reveal a rollback to an image that was taken after the owner's last contact: the count is then the one that the owner knows.
So a restart counts as a movement if the controller has a standby and the pump may have lost it meanwhile (a start of the pump, a move, or 45 s without any controller).
One case remains: only that controller is cut off from a running pump, a standby closes it, and its disk returns to an image from within that cut.

**Cost.** A status has 12 more bytes. Each valve command updates one more row. A valve that restarts during a run and an outage of its pump stays dry, with an alarm.
