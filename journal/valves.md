# Valve commands without a wall clock

## Problem

A controller must reject a stale command and end an opening on time, but its clock restarts at zero
and a relay can hold a segment for any length of time. The alternatives below were rejected by
reasoning and were not built.

## Expiry

| Option | Result |
| --- | --- |
| Send the remaining lifetime | A relay that holds the segment extends it without limit. |
| Relays subtract their queueing time | Trusts the relays. |
| A challenge from the controller for each command | Safe, but adds a round trip to every command. |
| A deadline on the controller's own clock (chosen) | Safe, because any delay of the clock report makes the deadline earlier. It adds a round trip only after a pump restart or an hour without a report. |

Keeping one report for a whole session would lose 17 s of every expiry per day to the drift margin,
which is why reports are refreshed.

## Restart with the valve open

Resuming with a stored remainder needs periodic flash writes, and would reopen a valve days later
after a battery change. The valve stays closed and the pump is told `interrupted`.

## Reporting

Putting the outcome in the acknowledgement would save a segment, but acknowledgements are cumulative
and are not durable. Reports use the outbox. The outcome is first written to the inbox, in the write
that deduplicates the command, so neither a power loss nor a full outbox can lose it or block a close.

The pump does not mark a command `expired` by its own clock: if only the acknowledgement was lost, it
would show an open valve as closed.
