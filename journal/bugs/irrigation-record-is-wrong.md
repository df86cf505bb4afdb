# The irrigation record has wrong minutes, rows and requesters

**Found by** an independent test.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A clock step of 15 minutes in an opening of 30 s gave 15.50 minutes with `exact` 1, and a step back gave 0. | It subtracted times of two clocks. | `measure_interval()` removes the step, by the origins of the reports' ranges or else by the host's boot clock. With neither, the row has its planned duration and is inexact. |
| A full outbox gave 0 minutes with `exact` 1, at the end of the backlog. | A report's send time was taken for the time of its event. | A time is exact only if the command's own times confirm it, or the other report of an elapsed opening. Otherwise the row spans from the acceptance to the pump's first knowledge of the end. |
| Merged with a backup, it listed an open that had expired. | The merge saw only the rows that existed. | It compares each directory's copy of the command. |
| Over HTTP it was in order of acceptance. | Only the command line merged and sorted. | `query_waterings()` does both. |
| The id `program/orchard/1` was exported as `program orchard`, and a token's cancel as `operator`. | The requester was parsed from the request id, which a cancel's close lacks. | `command_details.requester`. Only the commands of 0.4.0 are still parsed. |
| A controller's rollback changed `closed_by` to `restart`. | The old disk reports its opening as interrupted. | The pump ignores that if a status has shown the end of that opening, or a later command was applied before the rollback. |
| After a step forward, `closes_us` preceded the real end. | It was a wall time that nothing updated. | The pump shifts it by each step. |
| 200 waterings took 4 to 9 s in two years of history. | The search for the next report had no upper bound. | It starts at the first report's cursor, and is bounded at other pumps. |

**Rejected.** Ignoring every end of an opening after a later applied command: a status overtakes the reports, so that would lose the true `restart` and `duration` behind a backlog.
A flag in a report that has waited: it would be exact, but says nothing about the stored reports of 0.4.0.

**What remains.** A report that waits for a full outbox passes as exact if the command's status was lost for as long. If the controller's disk loses the end of an opening that no exported directory shows either, the end is a `restart`. A stricter oracle found that a standby's applied close did not count for this; the end is now `unknown` then.

**Tests.** `test_irrigation_export.py`, `OpeningEndTest`, and the oracle of `ProgramFaultTest`.
