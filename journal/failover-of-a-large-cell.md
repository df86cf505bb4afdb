# The failover of a large cell

**Problem.** When the district's pump 1 failed, half of its 4,800 controllers' readings missed the 120 s, and the standbys' own readings took up to minutes.
Without a fault, about 500 controllers a second prepared a standby's session.

The *three cells* below are pump 1's and those of its two standbys, with 1,339 and 2,646 controllers: 8,780 nodes at 1 Mbit/s and 15% loss.
The pump fails 1 s after a rotation. A trace counted each segment by type, pump and role at its origin, at each hop and at its destination, with its transit time.

## The limit

A controller needs three packets up before its first reading has arrived (hello, page, reading), and a reply down. Then it needs one every 30 s.
The last five hops before a standby are the bottleneck, because guests come from one side: the two took 100 to 130 and 150 to 200 guests' packets a second.

So there is room. From 40 s after the failure, they can take about 27,000 packets before the last first reading is due, and 14,400 are needed.
The deadline is missed only if the air goes to copies, or to later readings that could have waited.

## Where it went

| Cause at d79490c0 | Evidence |
| --- | --- |
| Every timer was cut to 1.25 times the backoff limit, 13 s at 45 hops, which also undid the allowance for receipts. The round trip is 12 s without any queue. | Over 20,000 hellos for 4,800 sessions |
| A standby that took 42 s to answer was left for the other, with a new handshake. | The hellos moved from one standby to the other, and back. |
| Each reply started path searches at loss bursts, and each late answer route checks. | Up to 3.6 times the replies' own hops; 6,000 hops a second of checks |
| Relays hold 109 packets each, and some are served rarely. | Transit times of 30 to 130 s |

## Changes

Each row includes those above it, and is one run of seed 1. From the second row on, the run ends 149 s after the failure, and an undelivered reading counts with its age then.
Routing and links changed at the same time, as noted.

| Change | Readings over 120 s, of 24,000 | Their p99; slowest, s | The standbys' own: over 60 s; slowest, s |
| --- | --- | --- | --- |
| None (179 s of traffic, and a drain of 60 s) | 15,388 of 28,831 | over 200; 241 | 412; over 120 |
| Timeouts of at least the loaded round trip, both standbys, no wait for an answer, no search for a reply within 3 s | 1,044 | 139; 153 | 91; 92 |
| A slow start of the backlog, the failover spread over 25 s, and no route checks inherited from the dead owner | 691 | 134; 153 | 18; 80 |
| Fewer link statuses; the spacing at most 20 s instead of 25 | 656 | 133; 152 | 22; 70 |
| The standby's interval, and deferral; also routing by queue length | 6 | 95; 124 | 0; 49 |
| A distant controller's usual round trip no longer lengthens its timeout; handshakes about 8 s earlier (not kept) | 0 | 89; 115 | 0; 46 |

With the tenth year's thieves, history and restarts in the three cells:

| Change | Readings over 120 s, of 25,000 | Their p99; slowest, s | The standbys' own: over 60 s; slowest, s |
| --- | --- | --- | --- |
| The above | 544 | 131; 159 | 3; 64 |
| Few segments to a silent owner | 65 | 106; 148 | 0; 50 |
| Restarted controllers prepare their session, and a lost reading is repeated at its timeout. Other positions, seed 79, and with the repairs of routing and links up to 758cbd8c. | 1 | 85; 122 | 0; 19 |

A sinkhole beside a standby revived the dead pump's route. Each return of the route lifted the limit on segments to a silent owner, so 300 a second went to the thief, along the paths to both standbys.
The slowest readings that remained were those of controllers that had restarted.

A quarter of `district_tenth_year` at 4a9606f1 had 26 and 5 of 29,000 readings over 120 s, the slowest after 149 and 131 s (seeds 21 and 22). In the first, 5 of a standby's own took 61 to 70 s.

**Oldest first** needed no scheduler. In the fourth row, guests on free paths had a transit of 7 s and sent their whole backlog, while those behind the full relays waited 36 to 60 s.
A guest's own round trip cannot show that. The standby's own readings can, because they come from everywhere and carry their send times.

**A synchronized cell** (`synchronized_failover`) took at most 88 s with the fifth row's code, on seed 31. But that code released the oldest reading when a third one arrived, so all guests sent
at one instant, and their queue kept the standby's interval in force. The limit is now fixed at the previous send, and the standby spreads guests like its own controllers.
Seed 77 then had two readings of up to 136 s. By the code, a lost reading waited for a probe and then for its pacing, so it is now repeated at its timeout. Seed 78 took at most 110 s, with a p99 of 82 s.
In both, the guests did not catch up: their median stayed near 70 s on a path without queues. The standby had taken the spread of its own readings for a queue, but correcting that did not end it, and I did not trace it further.

**Without a fault**, `district_100000` had a reading p99 of 3.2 s and no violation with the fourth row's code (seed 21, 90 s of traffic), against 9.1 s at d79490c0 (seed 7101).
That includes fewer statuses and beacons. In one cell, the first timeouts in the 10 s after a rotation fell from 20 a second to 1,
with a timeout of one route estimate instead of a quarter. It is now half of one, and lasts until the message is answered; that was not measured.

## Costs

- While a standby is congested, and for about a minute afterwards, a guest's readings arrive after 60 to 75 s. A simulation now drains until a standby has them; the runs above ended earlier.
- A lost segment to a standby is repeated after up to 25 s instead of 13. A lost hello to the owner can wait as long.
- A distant controller finds an owner that returns without a new route or boot tag after up to 150 s instead of 30.

## Not built

| Option | Why not |
| --- | --- |
| A session without a round trip | The controller would send readings before the standby has shown its state, and lose forward secrecy. The count above has room for the handshakes. |
| A choice by load | The busier standby still gets 55% of the guests. Nine in ten hellos are sent before any answer shows a queue, and an advert has no spare field. A later change costs a second handshake. |
| An earlier failover after a withdrawal | The withdrawal reaches the median controller after 35 s, and a pump that restarts in 40 s must keep its controllers. |
| An end of the failover at the owner's first answer | The owner takes its readings in order, so new ones would wait behind the whole outage. |
| A flow of their own for guests | It would protect the standby's own readings, of which up to 36 took over 30 s in the later runs. The packet has no spare bit. |

**Wrong guesses.** The handshakes looked too expensive, but only their copies were. And pacing by each guest's own round trip looked sufficient, but it was unfair.

The [shared overload](shared-overload.md) is not cured. Seeds 188 and 252 had 90 and 316 late messages, and seed 3014296 its late refill. In seed 252, guests send about one packet a second while the light pump is late, so they are not its cause.
