# Failover to a standby

**Problem.** When a pump died, its readings waited for its return or for a signed move (365 s in a 5-minute failure), and nobody could close its valves.

## Options

| Question | Chosen | Set aside |
| --- | --- | --- |
| Which session | The owner's session never ends, and the secondary one serves the standby. The return is then the open range that simply continues, opens work at once, and no hold-down timer is needed. | Switching the main session: it needs a probe of the owner, a delay of minutes against flapping, and a second path for the valve. |
| Where standbys are stored | In the identity, overridden by the assignment table. | A first order from `provision`: a new farm would start at epoch 1, and without failover until someone submits it. The nearest advertised pump: any stolen pump could attract readings. |
| A standby that becomes the owner | It fetches its standby readings again, as ordinary ones. | Promoting the rows: their cursors are behind those that clients have read, so `event/up` would skip them. |
| A close before the controller has arrived | Refused. | Queued: at a standby whose neighbour is alive, a close sent to the wrong pump would look accepted. |

## What the seeded tests found

- A standby that became the owner showed `closed` from its time as a standby. Every state change now puts a standby's observation in doubt.
- The pump history took "pump Q had a session" for "Q holds these messages", and a boot copied readings to Q that only a standby had acknowledged. An interval now begins where the standbys' ranges do.
- One of 400 further histories raised `readings_lost` for a reading that the pump never had. By my reading of the code, a standby's range ended before the log did, and hid the failover from that rule. The ledger now gives a standby every queued message; that seed and 500 around it pass.
- The timeout of a standby ran from its last answer, so a paced controller changed standbys just after a send.

## Timing

One of two pumps of 6,667 nodes dies during a rotation, at the full load; seed 1, the first 160 s. Each row includes those above it.

| Change | Readings later than 120 s | Median time of a controller's first reading at the standby |
| --- | --- | --- |
| 45 s without a route, or 70 s with one, and 20 s of spread | 1,830 | 110 s |
| 45 s in both cases, 10 s of spread, one segment in 30 s to a silent owner | 356 | 84 s |
| Pacing while the path is queueing | 149 | 84 s |
| Pacing after any handshake of over 1 s | 124 | 83 s |
| Receipt delays left out of the round trip; a short loss of the standbys only pauses the silence | 214 | 84 s |

The last row is no gain on this run. Its trace showed the real cause of the tail: after a warm-up of only 45 s, 390 controllers had not yet had an answer, and so waited 85 s.
With a warm-up of 120 s and the failure after 60 s of traffic, the last row's code has no late reading in the first 165 s: the longest takes 110 s, and the 99th percentile 86 s. The first row's code took 193 s there, with 901 late. The rows between were not run that way, so their own gains are uncertain.

**Wrong guesses.** I expected the routes to a dead pump to vanish in seconds. The median controller keeps its route for 150 s, because each retraction falls back to another stale advert. So the silence must decide, not the route.
I then blamed the tail on a controller's own packets for the dead pump filling its queue, but the late controllers were not those that had lost their route. The standby takes about 200 readings a second from the neighbouring cell, because they all arrive from one side.

**Overload.** With 2,000 nodes that offer each of two pumps 830 readings a second for 150 s, 8 controllers failed over. After 5 minutes without both pumps at 111 a second each, 24 did. Both runs preceded the last row.

## The current without any pump

With all 8 pumps of 2,000 nodes off for 10 minutes, the median current was 0.31 mA without standbys and 0.40 mA with them. Most of it was the collapse of the routes,
which a [withdrawal](route-withdrawal.md) now shortens.

With all 8 pumps of 2,000 nodes off for 10 minutes, the median current is 0.31 mA without standbys and 0.40 mA with them; the target is 0.15 mA. Controllers send hellos along the lingering routes to their dead standbys, which also makes those routes active.
Most of the rest is the collapse of the routes: in 500 nodes, 0.44 mA over the first 100 s, and still 12,000 route requests between 200 and 290 s. Beacons every 8 s alone would cost about 0.14 mA. So the target needs a cheap way to withdraw a dead pump, and slower beacons without a route.

## Later

[The air around a pump](air-around-a-pump.md) replaces the pacing of the table above, and starts the handshake before the timeout.
[The failover of a large cell](failover-of-a-large-cell.md) replaces that pacing, and shares the load between the standbys.
