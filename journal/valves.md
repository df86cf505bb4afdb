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

## Opens across a pump restart

Three faults had one cause: a queued open outlived the boot that accepted it. A clock that was set back
extended it, a restored backup lacked the close that followed it, and a commit that reported a failure
could still be on the disk. These options were compared by reasoning; only the last was built.

| Option | Result |
| --- | --- |
| Store a high-water mark of the wall clock | A pump that restores its last saved time at boot passes the check after a week without power. |
| Store the kernel's boot id and boot time | Fixes the clock across a daemon restart only, and neither of the other faults. |
| Mark backups, and commit an open in two phases | Misses a plain copy of the directory, and doubles the commits. |
| An open is valid only in the boot that accepted it (chosen) | Fixes all three with no stored state. A restart costs the opens still queued, which are reported as `expired`. |

## A close behind a blocked stream

| Option | Result |
| --- | --- |
| A second stream for valves | Doubles the positions and marks, and still needs a write on the controller. |
| Send the close segment out of order | Its key depends on its id, and the controller can only infer ids within 127 of its position, in its open stream. |
| Name the close in the stream request (chosen) | 12 bytes. The request's compare-and-swap already stops replays, because any later open moves the position. |

Behind a full inbox and 1,024 queued messages, the close was refused before; it now takes effect within
1 s on a 50 ms path.

## Request ids across pump disks

Only the controller survives a pump's disk, so each open carries an 8-byte hash of its request id, and the
controller looks for it among the reports in its inbox. The first guess was that the log holds 40 commands.
With 8 stream marks and a new stream for every command, the checkpoints take most of the space, and the
test failed at 40. It passes at 16, which is the documented figure.

## A revoked controller

Neighbours drop a revoked node's frames, so it never learned of its revocation, and no close could reach it.

| Option | Result |
| --- | --- |
| Verify any overheard order that names the node | Misses long orders and a node that was out of range, and lets anyone force a signature check. |
| Close whenever the route is lost | Every short partition would stop irrigation. |
| Close 30 s after a beacon of a later epoch, unless the state advances or the pump answers a probe (chosen) | The test on real processes takes 32.6 s in all. A forged beacon costs one probe. |

## Retention under a wrong clock

| Option | Result |
| --- | --- |
| Pause after a step against the monotonic clock | Misses a clock that is wrong from the boot on. |
| Store the running time with each minute | Exact, but unknown for the rows of version 1. |
| Add up the intervals of at most an hour between stored minutes (chosen) | Needs no new state and never reads the present time. It keeps data longer after an outage, in which none accumulates. |

The order of readings across lost controller disks compared two wall times. It now tests for equality with
a stamp that changes at each stream, which no clock can reverse. The disk fault tests pass unchanged.

The clock tests first used libfaketime, under which a pump started in 1970 stalled with packets queued in
4 of 6 runs, against 0 of 6 without it. A preloaded library that changes only `CLOCK_REALTIME` replaced it.

## Blocks

A block is one ordinary command for each valve, pipelined on one connection. A broadcast would save frames,
but has no end-to-end key, no per-valve deadline and no outcome; 200 commands are confirmed in about 3 s.
Queueing a close for 3,337 valves took 12.7 s with one commit each, and 0.5 s with shared commits. Cancelling
as many went from 12.5 s to 0.6 or 0.7 s (three runs) in the same way. Its reply lists stored states, so
it is built after the commit.

On a farm of three pumps, a block of 200 first gave an error for each valve of another pump, and
`close --all` exited with 0 while those valves stayed open. The options were:

| Option | Judgement |
| --- | --- |
| A pump relays the command to the others over the mesh | Not built: a stolen pump could open every valve of the farm. |
| A station calls the other stations | Not built: each would hold every token, and needs an IP route to each. |
| The client connects to each pump | Chosen for the command line. The other interfaces name the pumps that remain. |

The result lists the remaining controllers by id, not by count, so that a valve which two pumps attribute
to each other during a move is still reported.

After a loan and a return, the first pump showed a valve as open for two more hours, because the report of
its fail-safe close had gone to the neighbour. Closing it on the order would be wrong for a controller that
was cut off throughout, and a pump that was dead throughout never sees the loan. The pump uses the
controller's stream request instead: one that skips messages without a gap shows that another pump has them.

The console's double-click test found that the centred dialog grew when the first reply came, which moved
"Close every valve" under the second click. The dialog is now anchored at the top.
