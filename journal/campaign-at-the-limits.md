# The random campaign at the limits

**Questions that need more than one machine.** 20,000 scenarios take about 50 core-hours, and one district 6 to 19.

1. How many of 20,000 fresh scenarios of the extended generator fail, and by which checks? The goal is no late adoption, cycle or lasting storm, and at most 10 with a late message.
2. Do the fixes of catch-up, interference and late messages, which were each measured on small fields, cost anything with 40,000 and 100,000 nodes?
3. Does the district get its answer in 15 s, now that [guests confirm](bugs/guest-confirms-late.md), and does the cold start of 13,333 controllers still vary by seed?

## The campaign

Seeds 31,000,000 to 31,019,999, with the [narrow searches](bugs/blackout-of-many-pumps.md), and before the fixes that the last column names. It took 45 core-hours.
Five runs were cut off, and 13 exceeded 420 s, so the largest scenarios are under-counted. None of the 19,982 others lost, altered or repeated a message, leaked a key or crashed.

| Check | 17,999 ordinary | 1,996 at the limits | What is known |
| --- | --- | --- | --- |
| Any, or the timeout | 123 | 205 | |
| `lockout_deadline` | 12 | 116 | At 250 kbit/s it fails with 4 of 48 farms of up to 16 pumps, 33 of 125 with up to 32, and 53 of 74 with more. On the faster profiles, 3 of 740 such farms fail. Not traced. |
| `frame_rate` | 60 | 54 | Mostly always-on. Two causes are known: false beacon searches, and [endless retries of an order's answer](bugs/order-answer-is-retried-for-ever.md). |
| `traffic_flows` | 45 | 37 | 67 are at 250 kbit/s. |
| `adoption_deadline` | 4 | 43 | In each of nine that were read, every node had lost its disk, so the history existed nowhere. The generator now keeps one holder. One was a [corrupt order](bugs/corrupt-order-behind-many-ids.md). The ordinary ones are seeds 31003682, 31011164, 31014190 and 31018450. |
| `pump_refill` | 4 | 3 | All at 250 kbit/s |
| `routing_loop` | 5 | 1 | [Cycles](bugs/idle-route-cycle.md) |
| `eventual_delivery` | 1 | 3 | Seeds 31009516, 31004445 and 31010415 are not traced. In the first, the report counts every message as delivered. |

The checks are stricter than those of 0.4.0, and two are new, so the counts do not compare with its 113 failures. Its 106 scenarios with a late message are the nearest figure to the 45 here.

## Larger fields

| Scenario | Seeds | Result |
| --- | --- | --- |
| `full_40000`: adoption; answer, s | 9301 to 9303 | 1.07, 1.05, 1.32; 2.21, 2.00, 2.32. Before these fixes: 1.05, 1.08, 1.42; 2.42, 2.02, 2.08. |
| `district_100000`: answer; slowest reading, s | 8301, 8401, 8501 | 10.4, 10.2, 8.1; 27, 22, 17. No violation. The fix was found on seed 8301, so only two are fresh. |
| `district_tenth_year`: adoption; slowest reading, s | 8602, 8603 | 4.9, 5.6; 269, 201, with 1,209 and 93 violations. One command of seed 8603 took 292 s under an exemption. |
| `split_40000`: one key after the heal, s | 1401 to 1403 | 1.0, 1.0, 4.8 |
| `synchronized_failover`: slowest reading, s | 9301, 9302 | 89, 86 |
| `cold_start_13333`: reading p99; slowest, s | 1402 to 1404 | 32, 2.3, 3.3; 68, 4.6, 19 |

**Seed 8602 of the tenth year is worse than any run before these fixes**, when seeds 8402 and 8403 had 243 and 74 violations, and slowest readings of 210 and 186 s. 1,203 of the 1,209 are readings of 580 controllers for pump 8, which has a sinkhole 500 m away.
They were sent from 43 s after pump 1's failure until the traffic ended; 385 took over 60 s, and the slowest 230 s. It is not traced. The seeds differ, so a regression is neither shown nor excluded: run seed 8402 on this code first.

**The cold start**, counted on seed 1401 before these fixes. The pump completes about 120 handshakes a second, so 13,333 take 110 s, and the last ends 20 s after the traffic has begun. Its radio is then the limit. It gets 150 to 200 hellos a second, of which a third are
repeats, and for 40 s as many route checks, which the hellos' timeouts probably start. The p99 depends on how far that work overlaps the first readings, so it varies so much by seed. Holding back the checks of controllers that have never had a session was not tried.
