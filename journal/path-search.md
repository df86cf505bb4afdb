# An expanding search instead of tunnels

## Problem

When 5% of the controllers crashed, a command waited 40 s for its controller's keepalive in 2 of 90 fields of
3,333 nodes. Every retry repeated a search that reached the same two or three hops. The [tunnels](relay-loss.md)
did not help, because they need a child that has noticed the loss of its relay. Their notices also fed
[route storms](route-renewal.md).

## Options

1,500 nodes with 2 commands a second and that crash, 64 seeds. The new searches run without tunnels.

| Search | Traffic flows: geometric mean, worst | Reading p99 | Packets, thousands |
| --- | --- | --- | --- |
| A budget of 96 copies, and tunnels | 2.3, 37.8 s | 0.76 s | 88 |
| Radius 3, 6, 10; copies to every new neighbour | 1.9, 4.9 s | 0.92 s | 94 |
| The same, to 3 of them | 2.2, 45.0 s | 0.82 s | 89 |
| Radius 5, 10, 10; to 2 of them (kept, with a third radius of 15) | 1.8, 9.0 s | 0.80 s | 90 |

A flood from the pump that asks the controller for a keepalive was not built. It could start only after a
timeout, which congestion causes too, and would cost every node a beacon.

On 64 fresh fields of 3,333 nodes, the three slowest took 8.4, 6.3 and 5.2 s, against 18.2, 7.9 and 6.3 s with
tunnels. The loss of the busiest relay took as long as before on the mean. The slowest runs showed older defects:

| Defect | Fix |
| --- | --- |
| A new neighbour took a lost relay's table index, which removed its reverse paths. The pump then held those commands back. Found by reading, as a wrong guess for the next row. | A pump always sends, and searches. |
| A pump took an idle controller's late confirmation of their session for a round trip, and repeated a command only after 40 s or more. | That sample is limited to 1.5 s. |
| A node with a backlog or a congested channel started no search. The stuck packets were that backlog, and the last search that congestion, which an idle node remembered for 15 s. | Only the rate limit defers a search. |
