# A heal after many large orders misses its 60 s

**Found by** an independent test on real processes: 40 nodes in a line, on `oqpsk-250k` in low power, missed 150 orders of 50 ids.
The last one had the key 132 to 147 s after the heal. The same ids as one cumulative order took 46 to 53 s, and `gfsk-2m` took 45 s.
Version 0.2.0 missed the deadline too, with 93 s in one run; whether the difference is a regression was not examined.

**Cause.** Mostly throughput. In the simulator the first hop fetches about 17 orders a second, but the line passes on about 1.5.
A node in it transmits about 900 answer chunks, although only 300 exist, so contention between the hops is the likely limit.

**Failed attempts.** Simulated seconds until the last node has every order, one run each, in steps of 5 s:

| Change | With the flood of fetched chunks | Without it |
| --- | --- | --- |
| None | 100 | 85 |
| The next request waits 4, 10 or 20 contention times instead of half of one | 100, 110, 100 | 110, 105, not run |
| No retry of a failed answer | 100 | 125 |
| Answers of 4 chunks instead of 8 | 110 | 125 |
| Both of these | 135 | 125 |

None met the deadline, so none was kept. There was no time to try a schedule between the hops.

**Second attempt.** A trace of one relay showed a stall as well. A head whose other chunk is lost leaves a partial order, and
`may_start_partial_order()` then refuses every older order in the answers that follow. Simulated seconds until the last node has the
key, for one or two seeds:

| Change | Seconds |
| --- | --- |
| None | 93, 104 |
| No data traffic at all | 95 |
| A key timeout of 15 s, so that intermediate states get no key | 113 |
| No backoff after wasted or failed requests | 89 |
| No request while the flood makes progress | 106 |
| Several orders in one burst of the flood | 95 |
| No flood, and no partial order in an answer | 142 |
| **A requested head displaces the partial order** | 72 |
| The same, with a shorter request timeout and no backoff after a useful answer | 70, 72 |
| The same, with several orders in one burst of the flood | 62, 71 |

None met the deadline with traffic, so none was kept. The displacement is the best lead. It needs a limit, such as one for each applied
order, because a thief that poses as a source could otherwise restart the order that revokes it, and wear the flash.

**Third attempt, partly kept.** Three mechanisms each limit a backlog. A lost chunk blocks whole answers, as above. Each chunk of the flood
postpones the node's requests, so it runs at the flood's pace of 3 orders a second, although answers alone carry 7 at each hop. And a source's backoff
outlasts its useful answers. Simulated seconds until every node has the key:

| Change | Seconds |
| --- | --- |
| None | 104, 95, 129; in a grid of 8 by 5, 92 |
| **Kept:** one displacement of a short partial order for each applied order, no postponement while fetching a backlog, and no backoff after an applied order | 69, 73, 71; in the grid, 62 |
| Also a status to each neighbour every 2 s, so that it starts to ask before the key | 53, 57, 82 |
| Unlimited displacement and such statuses, without the flood | 54 to 65 |

The statuses were not kept: they do not meet the deadline either, and cost one unicast for each neighbour in a dense field. What remains is
contention. Two neighbours fetch the same chunks by unicast, and a burst over a link of two hops is sent up to three times.

**Fourth attempt.** Samples of every node's epoch showed that a node takes about 8 orders a second beside one that has them all, and about 3 further on,
where its neighbours gain orders too and it follows the flood. Six seeds needed 61 to 97 s. For the two seeds below:

| Change | Seconds |
| --- | --- |
| None | 76, 97 |
| A flooded order whose sender has a higher epoch causes a request at once | 70, 90 |
| Also no postponement for 12 reply timeouts after that | 64, 74 |
| Also a flood that lags by over 4 orders skips to the newest | 70, 84 |
| Also a pause of 10 or 30 contention times after each skip | 63, 94 and 71, 75 |

None met the deadline, and two seeds do not separate a gain from chance, so none was kept.

**Resolved** by sending less: [packed orders and earlier compaction](../revocation-state-that-does-not-age.md) leave 10 orders of the 150.
Six seeds need 32 to 52 s. The line's throughput is unchanged, so orders that no authority compacts, such as those that 0.3.0 signed,
were as slow as above. [Streams](../order-stream.md) bring them to 55 to 71 s, which is still **open**.

**Test.** `CatchUpDeadlineTest.LineHealsInTimeAfterManyLargeOrders`.
