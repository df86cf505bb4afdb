# A rotation's airtime and its slowest nodes

**Problem.** At 85575bd the medians were near the floor, but the tails were not: 11 s in a depot, 4.7 s on one
seed of `race_order`, and missed deadlines in yards on `oqpsk-250k`. Wake strobes took 22 ms of airtime per node.

Times are the mean last adoption in seconds on paired seeds, with the worst in brackets. The *strip* has 1,500
nodes on 9 km at 20% loss, and 48 rotations.

## Strobe length

A node's neighbours join a wave at different times, so each need cover only a part of its sample interval.

| A relay's strobe, in intervals | Strip | Airtime per node |
| --- | --- | --- |
| 1 | 0.60 (1.11) | 35.4 ms |
| 6 / its own link count | 0.60 (1.07) | 24.5 ms |
| 4 / its own link count | 0.80 (1.47) | 20.6 ms |
| 4 / the lowest link count of a neighbour | 0.58 (0.90) | 24.4 ms |
| 3 / the same (16 rotations, 1 ms less for statuses) | 0.83 (2.48) | 20.8 ms |

The strip suggested 4, but it has too few nodes to show who sleeps through a wave. On 40,000 nodes the last adoption
took 1.32 s (1.68) with 4 and **1.21 s (1.32) with 8**, for 7 ms more airtime, in 9 and 8 shortened runs. Sending the late
statuses below after 0.1 s instead gave 1.25 s (1.47), and slowed the traffic.

Listening, not sending, makes most of the charge. An awake time of 2 reply timeouts instead of 5 gave 3.4 mC instead
of 6.5 mC, but raised the canal's worst case from 13 s to 25 s. The renewal of routes also needs that time.

## Who gets a status

The last nodes had slept through the wave, and had 8 or more links, so nobody sent them a status. Several had also
used up the radio's budget of three long tones on earlier genuine waves. Joining a wave now refunds that token.

| Rule | Strip | Frames per node |
| --- | --- | --- |
| 85575bd | 0.77 (2.53) | 3.1 |
| The refund; a status below 8 links or 3 chances | 0.62 (2.10) | 3.0 |
| **A status with probability 2 / (1 + common neighbours)** | 0.60 (0.95) | 5.3 |
| The same with 3 | 0.60 (1.11) | 6.3 |

Sending the statuses at the timer's second expiry, not its third, took the canal from 10.3 s to 8.7 s. With
`false_wake` at the far end of a strip, all changes together gave 0.86 s (1.23) instead of 1.50 s (4.38).

That rule hid its cost in retries: 8.5 attempts per node, mostly at neighbours that were still verifying. They delayed
the renewal of routes. Only links with few common neighbours now get an early status. The others get one 0.4 s later,
unless a frame has come from them.

| Most common neighbours for an early status | Attempts per node | Canal | Strip | `false_wake` |
| --- | --- | --- | --- | --- |
| Any | 8.5 | 8.2 | 0.59 | 0.87 |
| **2** | 3.2 | 8.5 | 0.60 | 0.99 |
| 1 | 1.4 | 9.7 | 0.64 | 1.04 |

## The depot

The median node had the key after 0.4 s. The tenth that missed their wraps waited 2 to 4 s to ask, by when their
neighbours slept at unknown phases. They then generated keys, and each of those made all 1,000 nodes send a request.

| Variant, 8 seeds | Depot |
| --- | --- |
| 85575bd | 11.4 (12.5) |
| No delay for dense layouts; no request after a wake frame or a competing key | 10.6 (23.3): full strobes blocked the order for 1.5 s |
| **Also minimal strobes there, and offers postpone a request only while the neighbours are awake** | 1.8 (2.3) |

Revoking 300 of the 1,000 still takes about 15 s. Neither a steeper backoff nor a wait for overheard chunks changed that.

Scenario 745109 missed the deadline on 9 of 24 seeds, and now does on 3 of 40, by up to 8 s. Requests fell from about 300
a second to 60. The late node still decodes under one frame a second, among statuses, packets and route requests.

## Forgeries with a genuine token

Three forgeries ahead of the genuine head used up the token everywhere, and every hop then verified first. A head now
counts its hops since the last signature check. A forger can reset the count, but honest relays raise it.

| Strip of 19 km, `race_order` | Before | After |
| --- | --- | --- |
| 3 relays at any distance, and 9 more within 8 hops (32 seeds) | 0.90 (2.58) | 0.83 (1.35) |
| **2 at any distance, and 1 within 8 hops** (40 seeds) | 1.01 (2.99) | 0.86 (1.21) |

The first doubled the signature checks near the thief, past a fault test's limit. The second keeps every bound, but
not every tail: one of 32 earlier runs of it took 3.6 s, and was not traced.

## A heal on the canal

The order fell over 2.4 s behind its wave, found sleeping nodes, and took the slow path from there. Only the newest
token made a node wait for the key, and after a heal the token is often the older one. Any unused token now does,
for 28 reply timeouts instead of 6 s: 12.3 s (16.1) instead of 17.8 s (31.6).

## Each mechanism switched off alone

| Deleted | Effect of deleting it |
| --- | --- |
| Skipping a chunk after two senders | 1,000 ids on a 39 km strip at 250 kbit/s: 13.7 s to 11.0 s |
| Cancelling a waiting burst | The same: 11.9 s, and 10.3 s with both deleted |
| A request after a wake frame; another source after a failure; the longer key timeout during a catch-up | None above the noise |
| Remembering a missed better offer | A heal: 1.51 s to 1.58 s, within the noise |

| Kept | Effect of deleting it |
| --- | --- |
| Statuses | Strip: 0.80 s to 1.70 s (10.6) |
| The server's retries | None on small fields, so 86e12b0 deleted them. One node of 40,000 then waited 2.9 s between its order and its key. We did not trace it, but a lost answer doubles the requester's interval. |
| Offers postpone a request | Depot: 1.9 s to 5.0 s |
| The nodes at the front offer first | Canal: 8.8 s to 11.2 s |
| Three copies suppress a chunk in a dense layout | The median for 300 ids in the depot: 1.0 s to 4.6 s |
| Neighbour coverage, against a plain count of 5 copies | Canal: 8.5 s to 9.4 s, and 1 ms more airtime |
| An offer postpones the key timeout; a request keeps its turn; an offer starts link probes | None above the noise. They are for cases that these runs hardly had: hundreds of timeouts, `stall_fetch`, and single weak links. |

## At full size

Last adoption on 40,000 nodes at e507fcc, in runs shortened to 60 s of warm-up and about 25 s of traffic.

| Case | Seeds | Seconds |
| --- | --- | --- |
| A passive thief; the same at 20% loss | 1; 1 | 1.47; 1.56 |
| Every attack but `race_order`; every attack | 5; 2 | 1.36 to 1.85; 1.31 to 1.52 |
| `false_wake` in the far corner | 3 | 1.57 to 1.77 |
| 1,000 ids; a heal | 2; 1 | 2.13 to 2.25; 1.68 |

With one id, p99 is about 1.1 s. The rest is about the delay of a late status. At 85575bd, one such run took 1.37 s at
20% loss, and 1.81 s on 100,000 nodes.
