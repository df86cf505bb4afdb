# Routes after a sinkhole's revocation

## Problem

In `rotation_active_thief`, traffic took 69 s to flow again on the median seed, and 5 of 10 runs missed a
delivery deadline. We had blamed the revoked thief's transmissions. That was wrong: on 9,000 nodes with 12
pumps, latency was higher 20 s after the revocation than during the attack, all over the field. A count of
transmissions by type showed 59,000 route requests and 67,000 updates per 10 s, still growing.

| Cause | Evidence |
| --- | --- |
| The thief claims to be beside all 12 pumps, so it captures half the field's routes to each distant one. | 40 s after the revocation, a node's route still led over 19 hops to where the thief had been. |
| A retraction crawls through that region. Each node fails over to another false route, and ranks there differ by as little as a sixteenth of a hop. | The same chain |
| Unused routes were repaired by unicast, which congested the channel. Links became suspect, which lost more routes and sent path notices, which kept the routes in use. | 70,000 hops of notices in 20 s, against 44,000 of readings |
| Two nodes that each retracted a route of the other answered each other without end. | 443 updates on one link in 20 s |
| Each request made the pump advance its number. That left a thread of nodes with one feasible neighbour each, which then requested again. | Four numbers at one node in 5 s |

The last three need no thief. They also kept cold starts with 30 pumps, or at 20% loss, from ever settling.

## Requests

Geometric mean and worst of `flow_restored_s`, and the requests and updates of a whole run in thousands.

| 3,000 nodes, 12 pumps, 8 seeds | Traffic flows | Frames |
| --- | --- | --- |
| No change | 6.0, 16.6 | 150 |
| No requests for unused routes | 9.3, 30.6 | 160 |
| Only a feasible neighbour answers a retraction | 7.6, 22.5 | 156 |
| Notices and earlier states keep no route in use | 6.0, 14.5 | 142 |
| All three, and no updates or early beacons for the loss of an unused route | 4.9, 7.6 | 100 |

None helps alone, because each of the others sustains the storm. All were kept but the last clause's beacons,
by which a dead pump's routes vanish.

| 9,000 nodes, with those and the renewal below, 10 seeds | Traffic flows | Frames |
| --- | --- | --- |
| No further change | 5.1, 22.9 | 197 |
| Adverts of earlier epochs starve nobody | 4.9, 14.3 | 156 |
| A node asks for its own number if that suffices | 5.3, 8.4 | 170 |
| Both (kept) | 4.6, 6.7 | 157 |
| Both, and a request is answered from any neighbour's newer advert | 6.2, 13.1 | 158 |

## Removing the false routes

With the thief far from its pump, it captures routes in use, and recovery still took 19 s (36 at worst).

| Considered | Why not |
| --- | --- |
| Hash chains over sequence numbers and hops, as in SEAD | Pumps have no signing key, and 12 adverts would no longer fit a frame. |
| A retraction that forbids failover within the old epoch | It would also invalidate the whole subtree of every passive thief and crashed relay. |
| Each node distrusts a route whose cost once fell abruptly | It needs a timer that a patient thief outlasts. |
| Adverts name the node that caused such a fall | The thief names another. |

We chose RPL's global repair: a route of a later epoch always wins. It is cheap here, because the wake wave
keeps every node awake for a second, so a beacon needs two strobes instead of a hundred. One pump's 3,333
nodes have their new routes 0.7 s after their key, and old routes carry traffic until then.

| Who announces when | Mean route cost, in sixteenths | Beacons per node |
| --- | --- | --- |
| Each node, 6 to 18 ms after its route | 286 | 1.3 |
| At once if its cost is unchanged or far higher, otherwise after 120 ms | 256 | 2.4 |
| The same, twice (kept) | 251 | 3.5 |

In the first, routes follow the earliest beacon, and took over 30 s to straighten. It also synchronized the
Trickle timers, so renewals now leave them alone. They were also timed to show the sender's sample phase, like any
beacon. With two strobes there is no slack for a busy channel, so a late one gave a wrong phase and broke
the link for up to 8 s, in 4 of 128 fields. They now carry a flag instead.

| One pump, 8 seeds | Without | Once | Twice (6 seeds with the sinkhole) |
| --- | --- | --- | --- |
| Distant sinkhole: traffic flows | 19.3 s | 9.1 s | 9.2 s |
| Its reading p99 in the next minute | 7.3 s | 1.9 s | 2.0 s |
| Passive thief: that p99 | 0.74 s | 0.86 s | 0.77 s |

Sending corrections once, or only for a whole hop, saved 0.3 of a rotation's 8.6 frames per node on 26 seeds, and was not kept.
What remained was the senders' retransmission timeout. The variants were temporary switches, and were not committed.

## Forged link acknowledgements

In `thieves_at_pump`, half of the packets that reached the pump were link duplicates. A failed transmission
skips up to 8 counters, so 8 failures moved a delivered packet out of the 64 that a confirmation listed. And a
quarter of the receipts vanished, after which a sender held back its new readings.

| 16 seeds; each row includes those kept above it | Traffic flows | Reading p99 |
| --- | --- | --- |
| 85575bd | 49, 79 | 27.6 |
| A window of 512 counters (kept) | 37, 79 | 22.9 |
| One delay for all confirmations, and none inside packets (kept, as simpler) | 44, 68 | 23.4 |
| Receipts that a confirmation lacks are sent again (kept) | 26, 60 | 9.1 |
| That delay doubled (kept) | 22, 55 | 7.0 |

**A fix that failed.** Hellos that forged frames cause hold a busy relay's radio for 75 ms each. Limiting
background frames to a quarter of the time, as in the last three rows, gained nothing (25, 50 without it), and
slowed adoption in the random campaign by 15%.
