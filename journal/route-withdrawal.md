# Removing the routes to a failed pump

**Problem.** With all 4 pumps of 1,000 nodes off for 10 minutes, the median controller drew 0.945 mA. Frames by type showed that the routes
lasted for 300 s, with about 650 requests and 1,200 updates a second. A node loses its route only when every feasible neighbour has retracted, so one lost
beacon leaves a stale advert, towards which all packets and requests then flow.

**Design.** A [withdrawal](../docs/routing.md#withdrawal) is a retraction of rank 0. It needs no new field, and the feasibility condition does the rest.

## Options that were not built

| Option | Why not |
| --- | --- |
| Any node without a route starts a withdrawal | The side of a partition that has no pump would then slow its beacons, and find a healed link late. |
| A retraction raises the sequence number, as in DSDV | Any node could remove a route from the whole mesh. |
| Start it when the pump's link becomes suspect, after 1 s instead of about 12 | Each restart or overload of a pump would remove all its routes. |

## Each change's gain

That field, seed 1. Each row includes those above it. The whole run has a rotation, and the delivery of the backlog.

| Change | Median current, whole run (mA) | Until the pumps return (mA) | Backlog's slowest reading (s) |
| --- | --- | --- | --- |
| Before | 0.945 | | 628 |
| Withdrawals, and beacons every 32 s after one | 0.415 | | 617 |
| No link probes, and polls only of weak neighbours without common ones | 0.267 | 0.213 | 613 |
| A withdrawal's beacon does not wait for the budget of early beacons | | 0.203 | |

In `all_pumps_off`, with 2,000 nodes and 8 pumps, the median fell from 1.12 to 0.30 mA, and the backlog was delivered 15 s after the pumps' return instead of 31 (seed 1). The second build had other changes too.

A controller also starts no search for a close pump that is withdrawn. In a field of more than 13 pumps that search reached every node; its cost was not measured.

## Not solved

The target of 0.15 mA over a 10-minute outage is missed. Three minutes after the failure, a node draws 0.085 mA, less than in ordinary operation. But the
collapse costs a node 25 to 100 mC: the pump's neighbours need 12 s to start the withdrawal, and meanwhile each starved node requests, and relays with a backlog stay
awake. A relay's load then keeps its samples doubled for two minutes.

**A wrong guess.** The congestion meter ages only with channel accesses, so I expected long sample windows to outlast the traffic. Resetting it at each quiet beacon changed nothing (0.202 mA).
