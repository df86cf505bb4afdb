# Route storms without a thief

`rotation_lossy`, `rotation_100000` and `steady_100000` did not finish in 43 minutes at 85575bd. The
simulator was blamed, wrongly. Frames by type per virtual second showed three mechanisms.

## Repairs of unused routes

On a strip of 3,000 nodes and 30 pumps, route requests rose from 145 a second at 15 s to 18,000 at 60 s.
Unicast repairs of routes that no traffic used caused link failures, which caused more repairs. Without
own requests for such routes it still collapsed. Without unicast updates for them too (c1a670d), 70 s had 1,145
requests in all.

## Requests that made the pump advance

`rotation_lossy` with seed 601 then still grew to 35,000 requests a second. A strip of 1,000 nodes and 30
pumps, with a tenth of the controllers assigned to a random pump, showed the same: over 1.1 million
requests, a median of 2 mA and late messages on each of 3 seeds.

Counting own requests by cause showed that 92% went to a neighbour whose advert merely had an older
sequence number. Each asked for a new number, so the pump advanced and left more neighbours behind.

| That strip for 75 s, one seed, with one-frame beacons | Thousand requests | Slowest reading, s |
| --- | --- | --- |
| Before | 54.9 | 20.4 |
| A request is no evidence of a link failure (the first guess) | 92.7 | 21.5 |
| No request for a cheaper route on a congested channel | 27.6 | 13.7 |
| Cheaper adverts with an older number are ignored | 25.9 | 8.0 |
| Requests only while the next hop is avoided | 18.9 | 6.1 |
| The required gain grows by a quarter of the cost | 11.1 | 8.5 |
| A neighbour that is behind is asked for the node's own number (kept, 8e5a8b5) | 9.4 | 4.9 |
| No request while a route exists | 0.7 | 6.2 |

The last row would also stop the repair of a route through a suspect relay. With the kept rule, the strip
has about 13,000 requests, and `rotation_lossy` 100 to 500 a second.

## Beacons of three frames

An unsettled node sent its whole table, which for 30 pumps is three frames with a strobe each. Each
frame counted against the trigger limit, so new routes spread slowly and kept restarting the Trickle timers.
A beacon is now always one frame: the routes in use, the changed ones and the others in turn. That also
removed the paging and its broadcast mode.

| Paired seeds | Before | After |
| --- | --- | --- |
| 100,000 nodes: beacons per second, 100 s after the cold start | 44,800 | 12,900 |
| 1,500 nodes and 30 pumps, 4 seeds: thousand beacons | 99 to 113 | 45 to 46 |
| The same: median current in a minute with a rotation, mA | 0.69 to 0.81 | 0.45 to 0.57 |
| The strip of 1,000, 20 seeds: routes formed, s | 25 to 34 | 23 to 28 |
| The same: slowest reading, s | 5.8 to 15.9 | 4.9 to 9.2, and once 32.5 |
| The same: runs with late messages, not traced | 1 | 2 |

With up to 13 pumps only the order of the adverts changes. Neither version failed on 200 random seeds.

With all three changes and seed 601, on 8 cores, no run has a violation:

| Case | Wall time | Memory | Result |
| --- | --- | --- | --- |
| `rotation_lossy` | 244 s | 6.5 GiB | Last adoption after 1.36 s |
| `rotation_100000` | 510 s | 15.9 GiB | Last adoption after 1.77 s |
| `steady_100000` | 762 s | 16.8 GiB | A median of 0.103 mA |

At 9439493, seed 841 of `rotation_100000` adopted in 2.25 s and took 810 s, for only 4% more frames. It
averaged 7 of the 8 cores; the cause was not isolated.

Not tried: leaving the Trickle timer alone when an unused route appears. A controller of a distant pump
cannot request a route that no neighbour has, so a lost beacon would delay it by a whole interval.

## Two more, at 20% loss

| Case | Cause | Fix |
| --- | --- | --- |
| 3,000 nodes and 30 pumps on a strip: 27,000 requests a second, still growing after 80 s, on 3 of 3 seeds | The pumps' summaries keep all 30 routes in use at every relay. | Requests for other pumps have a rate limit. Three seeds then pass, with a command p99 of 0.7 s. One a second sufficed on two seeds too. |
| `lossy_chain_full_load`, 1 of 160 seeds: readings of 59 s | A relay sent a request over a marginal link, because its next hop was in a backoff. Its route followed the answer, and it asked for the good one only after 12 s, twice. | A backoff counts as 4 transmissions, and a costly own link makes a request urgent. |

Together they changed seeds 1 to 2,000 of the random campaign by less than 2%.
