# Irrigation programs

**Problem.** Tried as a new user would, the product could not run a night. Five block commands opened 121 valves at once, and a
delayed block ran 23 s into the next. [docs/programs.md](../docs/programs.md) has the result and its four invariants.

The options below were weighed by reasoning; only the chosen ones were built.

## Where the limit lives

The station was the obvious place, and the wrong one: `fieldmesh valve` talks to the node directly, so only the node sees every open. The limit is a set of
counted valves beside the socket methods, outside the core and `src/pump`. It is an option of `fieldmeshd`, not a stored setting, because it is a
property of the pipes that must survive a lost disk.

Counting every `unknown` valve as open would let 24 dead controllers stop a farm for good, and stop it after each start of the pump. So a valve counts only from an accepted
open, until a confirmation or until expiry plus duration. That deadline is on the monotonic clock, so that a step of the wall clock releases nothing.

## An absolute end on a relative interface

An open has a duration and an expiry. Shortening the duration at each transmission would be exact, but changes the pump's valve sender and the stored command.
Instead, expiry plus duration fit in the batch. A prompt valve loses its expiry: 12 s of a 40-minute step, or 0.5%. A retry has an expiry of up to 60 s, for slow paths.

`expires_us` looked right, but the node ignores steps back of its clock for it, and would refuse every open until its restart. The scheduler sends `expiry_s`
with `waited_ms`, which also covers a station that is paused between its decision and its request.

## No state for attempts

Recording each attempt in `programs.db` leaves a window between two databases. Each open instead has the request id `program/NAME/START/BATCH/CONTROLLER/ATTEMPT`, and the
decision is a pure function of the pump's command history (`assess_valve`). The controller remembers request ids too. The same history shows an operator's close, and the
version token, read before the history, covers a close that arrives in between. The node commits in groups, so a call between the two forces the commit.

A close since the start of a run excludes the valve from all its later steps. After `close --all` for a burst pipe, the next step must not open.

## A block that exceeds the limit

Sharing the step's 40 minutes among the batches keeps the timetable but halves the water, silently. Each batch gets the whole time instead, and the preview shows the longer run.

## Time zones

ICU was already linked, but Debian's build has the rules of 2022 compiled in, and GCC 12 has no `std::chrono::tzdb`. CCTZ reads the host's `tzdata`, and defines skipped and repeated times.

## Who asked

A table of requesters in the station would need a second commit for each command, and a kill between the two would credit the wrong person. The holder's name is instead a suffix of
the request id, which the pump stores with the command and keeps in backups.

## Backups that rotate

The first rotation protected a backup if its successor recorded a disk loss. A pump whose whole directory is gone learns of the loss only from a controller, and
the successor itself rotates out, so the only copy of a season would have been deleted within a day. The station now checks that the live inbox has the previous backup's
last message, and otherwise renames that backup out of the rotation.

## Charts

Readings of 3,333 controllers interleave, so a week of one controller is 20,160 rows on as many pages. A table of decoded aggregates would be exact, but must be rebuilt whenever a
codec changes. The series instead walks the index by source, which holds the cursors, and loads 1,000 evenly spaced rows. It can miss a spike, and says `sampled`.
With 3,333 controllers and 8.1 million readings, the medians of 5 requests on a busy host were 100 ms for `latest`, 12 ms for a 7-day `series` and 64 ms for a year's (`benchmark_irrigation.py -k year`).

## A wrong clock

Keying a run by its local start prevents repeats, and first also prevented real runs: a clock that was three days ahead for a moment recorded three nights as missed. A run that is
dated in the future and has opened nothing is now deleted. A host that starts in 1970 would have watered at an arbitrary hour, so no run starts before 2020.

## The check under kills

`pytest -s tests/blackbox/benchmarks/benchmark_irrigation.py -k kills` runs three steps on 3 pumps and 120 controllers, with 10% loss and a limit of 8. It kills an open controller, the busiest relay and a pump.
The controllers' logs showed at most 7 valves open on each pump and none outside its batch; 119 were `watered` and the killed one `partial`. The export's 121 rows matched the logs.

## Why a watering ended

The export first read the reason from the stored commands. It called a standby's close a fail-safe, because the pump stamps any opening that has ended
unseen as abandoned. It called a valve running whose close was on a lost disk. Now the report that follows the open's in the controller's own log gives the
reason, if no message between them is missing, and only the live daemon can say that a valve is running. Anything else is `unknown`.

## A run undid a close that a rollback had removed

An independent check rolled a pump back to a file system image from before an operator's close. The run opened the valve 0.7 s before the refill revealed the loss.
The controller's status had said that its reports were delivered, which was true of the lost disk.

| Option | Verdict |
| --- | --- |
| Close the run's valves once the loss is known | The valve still opens. |
| Hold each open until the inventory is reconciled | A pump's restart causes no page by itself, so an idle controller would delay every run. After a controller's restart the open already waits, because the delivery is then judged by the pump's position. |
| **Compare the status's results with the database** | A result since the last observation whose command the pump lacks is a lost command, unless a new barrier explains it. It has no time, so it is dated at the pump's start: only a run that spans that start skips the valve. |

`ProgramRollbackTest` and `test_close_is_not_undone_after_an_unnoticed_rollback` cover it.

The same rollback left `missed` for a valve that the lost disk had watered, because that result was final before the loss was known. Such results of the 7 days before a loss now become `unknown`,
although some were true (`test_watered_valve_is_not_missed_after_an_unnoticed_rollback`).
