# Valve commands by compare-and-set

**Problem.** Valve commands shared the ordered stream of a pump's messages, and the controller's flash said whether one had run. Three kinds of defect followed, and
each fix had added a case: closes that overtook the stream, a ledger of unstored closes and corrected opens, copy ids, mount ids, and a history of all moves.
Thirteen known issues remained, and 160 unread messages still stopped every open. The cause was common: a disk was asked to prove that something had *not* happened.

**Design.** [Valves](../docs/valves.md) has the rules. The controller decides from RAM, and a negative outcome needs an unbroken list of results from one boot.
Reports on flash count only as proof that a command ran.

## Decisions

**A token beside the version.** The product's clients send `if_version` by default, and an ordinary open must still work right after a pump's start (no version known),
a controller's reboot (an outdated one) and another command (one that is about to change). Three ways were considered.

| Option | Why not |
| --- | --- |
| Send no condition whenever the version is null or a command is pending | It misses the reboot that the pump has not heard of, and drops the protection just when retries are likely. |
| The client waits for a fresh status | It needs a timeout and a fallback for each dead valve of a block, and delays an open without `--wait`. |
| The pump accepts the version that it publishes, and rebinds it | A retry at a lender that still publishes that version would run again (V1). |

The token names the time of the read and the number of commands accepted by then. The pump that issued it checks its own commands, and the barrier covers boots and
other pumps, so the barrier had to count any command of another pump and not only a close. Elsewhere the token is just the version in it. One token can cover a whole block.

**Closes carry no condition by default.** A conflict would leave water running. A repeated close is the safe error.

**The barrier is dated by up to six statuses.** One status dates a boot only to within its transit time, and the first after a reboot is the slowest. If the query's
round trip leaves the order undecided, the pump asks again and keeps the best bound. An open within the fastest transit time of a boot is still cancelled.

**`unknown` waits for the reports.** After a reboot the status cannot list an open that ran just before, but the log usually can. The status has a flag for "every report is acknowledged",
and the command stays `queued` until then without holding up later ones. Otherwise a plain restart would give `unknown` with a late outcome, where 0.3.0 gave `applied`.

**A closed valve's version rides on the session's first control segment** (12 bytes, in place of 5). A query for each session would have added two segments for each controller to a farm's start.

**Outcomes, not columns.** The reasons of `cancelled` and the late outcomes are further values of `valve_outcome`. A station can then read a database whose migration waits for disk space.

**Request ids that start with a UUID hold at every pump.** A tag without the pump's id once dropped messages of two clients that both counted from 1. A UUID cannot collide, and needs no option.

## What the fault test found

One defect, in 18 of 24 blocks of 200 seeds, and an independent check of real processes found it too. The report of an open can overtake a delayed *earlier* status. The pump then took
that status for the present: it showed `closed`, recorded `failsafe`, and closed the valve at the next status. The first fix ignored each status older than the report, and asked for a new one. A block's
`--wait` then often ended with `applied` and the position `unknown`. Now the report only marks the command, and the status makes it final. A model without reports could not show either.

A wrong guess: the first workload enabled three quarters of the faults in each seed. So many restarts hid the rare paths: without the barrier for other pumps, no oracle failed in 200 seeds.
Each seed now enables 25, 50 or 75% of them.

## Mutations

Each was applied alone to the product, and run against `ValveFaultTest`.

| Mutation | First failing seed | Oracle |
| --- | --- | --- |
| An open leaves the version unchanged | 0 | V1 |
| A token ignores the pump's later commands | 0 | V1 |
| The binding ignores `if_version` | 0 | V1 |
| A start of the pump resumes its opens | 89 | V1, V2 |
| Another pump's command sets no barrier | 28 | V2 |
| A boot sets no barrier | 157 | V2 |
| A close withdraws no open | 2 | V2 |
| Every boot has the same id | 3 | V3 |
| Any list of results counts as complete | 0 | V3 |
| A list that has evicted a result counts as complete | 0 | V3 |
| An open of an earlier start counts as never transmitted | 0 | V3 |
| A withdrawal is final at once | 0 | V3 |
| A command waits for its report for ever | 3 | V4 |
| An open of an earlier start is never withdrawn | 0 | V4 |
| A report gives the outcome before the status | 10 | Position |

The unchanged product passes 10,400 other seeds, from 10,000,000 on, with no exemption.

## Cost

60 controllers and a pump as processes, in low power, on a host with a load of 40 on 32 cores. The two versions ran alternately, twice each, with three rounds in a run.
Each time is from the first request on the local socket until every command is `applied`.

| | 0.3.0 | Now |
| --- | --- | --- |
| One open, median of 15 valves | 0.08 and 0.10 s | 0.18 and 0.18 s |
| One close | 0.09 and 0.08 s | 0.08 and 0.10 s |
| Open of all 60 | 0.47 to 1.18 s | 0.84 to 1.91 s |
| Close of all 60 | 0.53 to 0.88 s | 0.64 to 1.28 s |
| Storing 7,000 closes with request ids | 2.1 and 2.7 s | 0.7 and 1.0 s |

An open takes two round trips instead of one. A close adds a status of up to 118 bytes, where a shorter acknowledgement was. Storing no longer walks all controllers for each command.
Of 12 opens that were sent 11 to 62 ms after a controller's boot, one was cancelled: 17 ms after it, at two hops.

Flash records of type 20 are ignored. If 0.3.0 had stored an open as applied, and corrected that in such a record after a stalled write, the controller's inbox now lists it as applied.
