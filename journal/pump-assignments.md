# Moving controllers by a signed order

## Problem

A controller's pump was a field of its identity. Replacing a pump meant visiting 3,333 controllers, and
the revocation failed every reading that they had queued.

## How assignments merge

These options were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| A grow-only set of moves, like revoked ids | Nothing can ever be dropped. Splitting one pump's controllers and returning them takes about 50 KB of an 80 KB log. |
| The newest entry for each controller | It survives a restored authority best, but needs tombstones, a version in each entry, and a merge across all stored orders for each digest. |
| The whole table in each order; the highest version wins | Chosen. One order is live, an entry takes 3 bytes, and a succession fits in the head (102 bytes). The cost: a restored authority ends the moves that it does not know. |

Key agreement relies on a merged state having a higher epoch than its parts. Using the rotation count as
the table's version breaks that: a node that has a later rotation but lacks the table has the same epoch
as one with both. Two tables with one version break it too. So tables have their own term in the epoch,
4 for each version, and each tied table counts 1.

## Which readings follow

Without new state, the lost-disk rule sends a borrowing pump each controller's whole log, by calculation
5 million readings, and sends the home pump everything again on return. Sending only queued readings
instead loses what a stolen pump had acknowledged. A controller therefore stores its last 8 pumps with
their first sequence numbers (72 bytes of RAM), and refills everything except what another unrevoked
pump holds.

A refill precedes newer readings, because a pump accepts each stream only in ascending order. With full
logs, a successor therefore gets current readings hours late, by calculation, as after a lost disk.
Sending the old ones last needs a second position for each stream, and was not built.

## What went wrong

- A controller never reopens a command stream that it has left, so a pump that got its controllers back
  without restarting could not have commanded them. Pumps start a stream with each table.
- In `pump_lent.toml`, 1 of 256 commands stayed queued forever: the borrowing pump could not tell which
  controllers a return concerned. The device report now names the identity's pump.
- On 303 real processes, a pump that restarted 10 s after its death got all 100 readings that its
  neighbour had stored meanwhile. 10 had arrived before the return was signed, so relays must have
  held them. The ids are the same at both pumps.

## Time until the last controller's first reading

3,333 controllers, simulated, with a reading from each every 30 s.

| Case | Seeds | Last controller |
| --- | --- | --- |
| Lent; returned | 1 | 39 s; 50 s |
| Replaced, with 3 minutes of readings to refill | 1, 11, 12 | 67, 64, 78 s |
| The same, with handshakes spread over 30 s instead of 10 s | 11, 12 | 69, 79 s |
| Lent; returned, with the delay-based window | 11, 12 | 50, 50 s; 53, 58 s |
| Replaced, with that window | 11, 12, 13 | 73, 70, 62 s |

The guess that simultaneous handshakes cause the tail was wrong, so the wider spread was dropped. What
distinguishes the replacement from the loan is its refill, which shares the pump's channel with the far
controllers' handshakes. A replacement misses the target of 60 s. No run lost a reading.

## A command that the new pump failed

In `pump_lent.toml`, seed 1243, the new pump failed a command that it had accepted 32 ms before the
order. The order starts a new stream, so the command's stream got an anchor, like one from a restored
backup. The controller then compared its id with that of its open stream, which belonged to the other
pump, and took it for superseded. Both pumps had booted in the same tick, so random bits decided.

The pump now omits the anchor for an untransmitted stream of its running boot. That misses a pump that
restarts before the controller arrives, so the controller also ignores the anchor of a pump that it has
never had. `PumpHistory` must therefore keep a pump that settled no reading: otherwise a restored backup
of that pump could repeat a command. A pump id in each inbox mark would be exact, but changes a stored format.

A pump that a controller returned to, and that restarted with a command for it, still failed the command if
the other pump's last stream had a later wall time. `PumpHistory` now keeps 32 bits of the stream that was
open at the departure (64 would overflow the checkpoint record). An equal anchor proves that the pump's
disk has missed no stream. The first draft also accepted the anchor's own stream, which would repeat a
restored command once the borrower's streams had evicted its mark. Hence only later streams qualify.

## Readings of a revoked borrower

The promise check's round 12 found that they reached no honest pump: the own pump's position had passed them.
The first two options were rejected on paper.

| Option | Result |
| --- | --- |
| Mark them as queued again and rewind the position | The pump remembers one range per stream, so it would repeat a reading that was in flight at the move. New readings would wait for hours. |
| The pump records the sequence numbers that it skipped | Wrong once the controller's disk is replaced or restored during the loan, because the numbers repeat. |
| The pump records the ranges of ids that it holds, and a second sender queries them | Chosen. The controller stores nothing, so restarts and a restored pump need no rule, and the open stream is untouched. |

Simulated with 3,333 controllers, a loan of 150 s and a revocation 120 s after it (seed 1): the own pump had
all 17,086 of the borrower's readings 115 s later, none twice. Of 300 paired random seeds, the 228 without a
move kept their histories byte for byte.

A borrower that only loses its disk is not refilled until the next loan. A controller has one session and
one active route, and cannot learn of that loss. The borrower, with an empty disk, no longer knows whom it
had borrowed. Sending every borrowed reading to both pumps would double each loan's traffic.

## Commands at the end of a loan

A pump learns a controller's own pump only from its report. Without one it took a borrowed controller for
its own, and kept its commands for ever. It now compares successive tables, and fails the commands of
every controller without a session that an ended loan may have included. That can fail a command for one of
its own controllers that has never connected, which is explicit and can be repeated.

The first draft kept the previous table in RAM, so a power loss between storing the order and the next commit
left the command queued. The borrowed ids are now committed together with the failures.
