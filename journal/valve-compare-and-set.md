# Valve commands by compare-and-set

**Problem.** Valve commands shared the ordered stream of a pump's messages, and the controller's flash said whether one had run. Three kinds of defect followed, and
each fix had added a case: closes that overtook the stream, a ledger of unstored closes and corrected opens, copy ids, mount ids, and a history of all moves.
Eleven known issues remained, and 160 unread messages still stopped every open. The cause was common: a disk was asked to prove that something had *not* happened.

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
that status for the present: it showed `closed`, recorded `failsafe`, and closed the valve at the next status. It now ignores each status that is older than such a report.
The abstract model has no reports, so it could not show this.

A wrong guess: the first workload enabled three quarters of the faults in each seed. So many restarts hid the rare paths: without the barrier for other pumps, no oracle failed in 200 seeds.
Each seed now enables 25, 50 or 75% of them.

## Mutations

Each was applied alone to the product, and run against `ValveFaultTest`.

MUTATIONS

## Cost

COST

Flash records of type 20 are ignored. If 0.3.0 had stored an open as applied, and corrected that in such a record after a stalled write, the controller's inbox now lists it as applied.
