# Coverage and alarms across clock steps

Coverage proves a run of sequence numbers, but users ask by time, and the pump's wall clock can step. Independent tests got `complete` for a lost period, and a loss without an alarm.
The options were weighed by reasoning; only the chosen ones were built.

## The times of a complete interval

| Option | Result |
| --- | --- |
| End the interval at the step, and call the step `unverified` | Passes with a step of 30 days. With a clock that is 5 minutes slow, the first part still covers the last 5 minutes of the loss. |
| Correct the earlier times by the step | Right if the new clock is right. A step to a wrong clock moves the interval over the loss. |
| Keep only what holds on every clock | Safe, but after 1970 it claims nothing for 57 years. |
| Keep what holds on a reading's own clock and on the present one (chosen) | Safe on both sides of the step. A glitch costs nothing once the clock has returned. |

The step is the difference between the origins of adjacent ranges, less 1.5 s and 200 ppm. That needs no record of the host, so it sees a step across a power cut.
After the last reading of a controller's boot, only the host's uptime shows one. A step between boots of both stays invisible.

## The age of an alarm

| Option | Result |
| --- | --- |
| Shift the stored detection times at a step | The daemon caches ranges, and would write the old times back. |
| Read `clock_runs` | A run exists only once a message is stored, and a loss is found before that. |
| Alarm from the earliest time of the last week on | One visit to 1970 raises every old alarm again. |
| Record a span for commits, and alarm for the times that the last week of uptime has shown (chosen) | A step or an outage ages nothing. |

## The bound of a send time

The first design made the bound null after every restart of the pump until a fresh sample came. That took it from each backlog, although the clock seldom steps.
The spans prove that it has not, unless the host has booted. Shifting the stored origin by a recorded step was dropped: the record does not say which clock its origin is of, so it could be shifted twice.
