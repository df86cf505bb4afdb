# A backlog of orders travels as a stream

**Problem.** A region that lacked a long order log [took minutes to adopt](bugs/line-without-full-order-log-is-late.md).

## The limit

On `oqpsk-250k`, for 65,536 ids in 8 packed orders: 288 chunks, about 60 KB.

| Work | Time |
| --- | --- |
| Airtime of one copy, at 8.3 ms a chunk | 2.4 s |
| A relay's radio, which receives and sends once, with a third of the time left for the next hop's own relay | 7 s |
| A controller's CPU and flash: 3 ms a chunk, 28 ms a signature, and 0.35 s to apply each order | 4 s |
| A hop's latency, for a burst of 4 chunks with its strobe and one signature check in parallel | 0.045 s |
| Finding the healed link | 1 to 5 s |

Pipelined, that is about 18 s for 80 hops and 26 s for 255. With 300 orders of one id, the CPU needs 40 ms for each, or 12 s. So no miss is excused by a count.

## Options

Seconds from the heal to the last key, in low power with 5% loss, for 2 to 4 seeds. All nodes but two have empty disks, and the pump has a further rotation.
The line has 250 nodes 80 m apart, the canal is `canal.csv`, the grid has 400 nodes in 2.5 km square, and the yard 120 in 300 m square.

| Design | Line, 80 hops | Canal, 123 hops | Canal, 255 hops | Grid | Yard |
| --- | --- | --- | --- | --- | --- |
| Before | Over 155 | | Over 155, for one order | 73 to 79 | Over 155 |
| Unicast only: an advert after each burst of 7, and requests ([patch](order-stream-unicast.patch)) | 47 to 49 | 56 to 61 | 84 to 86 | 56 to 58 | Over 155 |
| The flood in whole groups, with repair on a gap | 48 to 57 | 61 to 68 | 82 to 90 | 38 to 42 | 131 |
| Also an advert when a node has nothing left to relay | 42 to 43 | 49 to 53 | | | 72 |
| **Kept:** also unicast adverts, no displacement of a long order, and suppression in a yard | 41 to 44 | 48 to 51 | 62 | 37 to 45 | 47 to 59 |

We expected unicast to win, because it has acknowledgements and parallel data channels. But a step took 210 ms on the critical path instead of 75:
requesters queue at one source, a source that applies an order acknowledges requests and answers none, and concurrent bursts collide on weak links. Using it only for nodes
with few neighbours, or only for short orders, gained nothing.

These changed the kept design by no more than the spread between seeds, about 3 s: a token bucket for the pace; any pace from 150 to 300 ms for a group;
a pause after each order; no suppression for a neighbour that has sent a request; avoiding links below 10 dB; and omitting the checksum's write after each order.
Shorter request timeouts, and fewer orders in a burst, were worse.

## Other histories

| Case | Before | After |
| --- | --- | --- |
| Canal of 255 hops, one order of 8,192 ids | Over 155 | 29 to 34 |
| Chain of 200 nodes 150 m apart, 10 duty orders | 36 to 80, measured with the stream not starting | 20 to 39 |
| Grid, 25,000 ids of 120 revocations | 42 to 126 | 21, with traffic |
| Chain of 40 nodes, 150 uncompacted orders of 50 ids | 85 to 87 | **55 to 71** |
| Line, 300 uncompacted orders of one id | 83 to 84 | **54 to 62** |
| Chain of 200 nodes, the full log, on a build just before the kept one | Not run | **56 to 86** |
| Grid with receivers always on, 65,536 ids of 300 revocations | Not run | **53 to 76** |
| Strip of 239 hops, a healthy rotation with 1,000 ids, which is no stream | Not run | 18 |

## What remains

- A stream carries about 11 chunks a second, where the count allows 40. Three nodes in five still relay each burst, and every copy occupies all their neighbours.
- A hop takes about 0.15 s. While a node applies an order, copies of the last burst fill its receive queue, and it loses the next order's head.
- Small orders pass at 4 to 8 a second. A node verifies a whole burst before it relays or answers, because it has no RAM to hold one.
- In a grid, repairs can take more air than the flood: 68,000 requests beside 59,000 broadcasts in one run.
- In `--random 22000055`, one node of a yard that lacks a full log fetches it by unicast amid other faults, and adopts 73 s after its restart.
  The yard is overloaded, so half of the answers fail and a burst of 8 chunks takes 1 to 2 s. One order of 34 chunks took 34 s, because it twice started again from its head while new orders arrived. No fix was tried.
- A chain has links of 8 dB without an alternative, and each loss burst on any link stops everything behind it.

A buffer of one group, which would allow relaying before the checks and keeping chunks after a gap, needs 1 KB of RAM. It was not tried.
