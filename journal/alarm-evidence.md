# What clears an alarm

An alarm was a message and a flag, `is_known`, which only said whether the node or the database had answered. Six reproductions showed
[alarms that cleared or were lost](bugs/alarms-clear-while-cause-remains.md). Reading each alarm's condition found more: everything that a restart forgets, or that a damaged row omits, looked like health.

| Option | Result |
| --- | --- |
| Make `is_known` false in each such state | Not built. `route_suspect` and `key_contested` would be unknown, without a metric, for 15 minutes after every start of a healthy node. |
| Keep every alarm for a fixed time after a start | Not built. Revoking a suspect would not clear its alarm, and no time suits a site list that stays unusable. |
| Three grades of evidence | Chosen. *None* keeps an active alarm and otherwise gives unknown. *Partial* keeps an active alarm. Only *complete* clears. |

An active alarm remembers the node's boot in which its cause was seen, and its suspects. So a wait applies only to an alarm from an earlier boot, and a revocation ends it. The grade is a
positional member of `Alarm`, and the test of all alarms fails until a new one has a cause there.

Changes are detected in the monitor's thread, and queued. A failing alarm moves to the end of the queue, because runs that time out for 30 s would otherwise starve the rest. An alarm's queue is bounded by
merging its latest occurrence with the next, so the command always ends in the true state.

A first version of the black-box test killed the station right after a run of the command, and saw `raised` twice. That is the documented "at least once": the run had ended and its record had not been saved.
