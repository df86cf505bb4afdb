# The district: three storms, and what is still missed

## Problem

`district_100000` had never run to its end. A temporary line of counters (frames by type, and packet hops by origin,
destination and first byte) showed that the protocol never became idle. With 8 pumps and 12,500 nodes it did.

Dividing every distance by 4 keeps the 64 pumps with 6,250 nodes, and shows all three storms within two minutes of wall time.
Each storm hid the next. All runs are of seed 1.

| Storm | Evidence | Cause | Repair |
| --- | --- | --- | --- |
| Summaries | 92% of all hops were between pumps; 2.7 packet frames per node and second before any traffic | A link had no rate limit | [Paced links](../docs/summaries.md) |
| Route checks | With summaries disabled, 85% of all hops, with no attacker | The costs of unused routes fall after a cold start. Every node checked each such advert over tens of hops, relays refused, and the advert stayed withheld. | An advert above 8 hops is checked only on a route of the node's own traffic |
| Beacons | 0.46 per node and second in the whole district, and 2.7 million drops for a full route table | Congestion made most pumps overdue. Each searched the whole mesh for 4 others, which overflowed the 32 routes of a table. | A pump searches only for one that has been unreachable for 10 minutes |

Each repair's own gain:

| Repair | Field | Before | After |
| --- | --- | --- | --- |
| Route checks; summaries disabled | 6,250 nodes, the last minute of the warm-up | About 19,000 hops a second | About 800 |
| Searches, with the other changes of the same hour | 100,000 nodes, 40 to 60 s | 0.46 beacons per node and second | Below 0.05 |

The first row exempted every route that was not in use. That was not enough: with summaries enabled, their paths are in
use, and the checks returned to 5,000 hops a second. The rule therefore names the node's own pump and its standbys in use.

The costs: a thief that claims more than 8 hops to another pump is found only when packets go unanswered. If stolen pumps
split the overlay between two groups that have no routes to each other, the repair takes 10 minutes.

## Results

On 32 idle virtual cores, with all three repairs, on top of fc0b1de2. One run each.

| | `district_100000` | Target | 250,000 nodes, 128 pumps |
| --- | --- | --- | --- |
| Last adoption, s | 3.68 | 4 | 2.07 |
| Lockout answer, s | **None within 167** | 15 | 13.0 |
| Reading p50; p99, s | 1.14; **63.9** | 5 for p99 | 0.09; 0.83 |
| Command p99, s | 5.8 | | 0.75 |
| Violations | **16,789** | 0 | 0 |
| Peak memory, GiB | **16.3** | 12 | 26.0 |
| Wall time, s | 679 | | 272 |

The district was stopped at 227 s of 240, with 101 of 399,740 readings undelivered. The larger field is `full_40000` at the
same density, but with **receivers always on**, a warm-up of 45 s and 15 s of traffic. It was not run in low power.

| Controllers of a pump | Reading p50, s | p99, s | Later than 30 s |
| --- | --- | --- | --- |
| 4,546 to 4,868 (pumps 1 to 3) | 12 to 24 | 89 to 182 | 16,996 |
| 3,230 to 3,546 | 2 to 4 | 10 to 26 | 46 |
| 2,705 and 2,853 | 1.6 and 2.3 | 8.9 and 7.1 | 2 |
| 854 to 1,802 (three samples) | 0.5 to 1.2 | 4.5 to 5.9 | 0 |

What remained then:

- The three largest cells do not keep up at 1 Mbit/s and 15% loss. Readings that were sent in the first second are
  late, so their cold start has probably not ended.
- The summaries never become idle: 1,500 to 2,400 packets and 80,000 to 195,000 hops a second. Pumps 1 and 2 are both the
  landmarks and the most congested.
- Packets between controllers and other pumps than their own, which are failovers or route checks, reach 140,000 hops a second with no fault.
- Memory is 11.7 GiB at the end of the warm-up. A node's firmware and hardware take 64 KiB. Packet queues keep their
  highest size, and the nonce audit and the recording grow with the frames.

`district_tenth_year` has not been run: it would take over 20 minutes. A copy with 12,500 nodes and 8 pumps, before the
faster failover and the repairs for sinkholes, had 18,000 undelivered readings 146 s after a pump of 3,900 controllers failed.

## With the summaries' trees

One run of `district_100000`, seed 1, with [the trees](summary-trees.md) as of 15cd709a and temporary counters. It lacked the faster receipts of 6a6deb1e and all later changes,
and was read only up to 108 s. So it has no reading latency and no count of violations.

| Hops a second | The last 20 s of the warm-up | 20 to 40 s | 80 to 100 s |
| --- | --- | --- | --- |
| Summaries; 80,000 to 195,000 before | 12,000 | 16,000 | 27,000 |
| Route checks | 17,000 | 114,000 | 69,000 |
| Between controllers and other pumps | 4,000 | 13,000 | 24,000 |
| Readings | 0 | 71,000 | 80,000 |
| Probes | | 24,000 | 22,000 |
| Copies of path searches, within the rows above | 14,000 | 46,000 | 38,000 |

**There was still no lockout answer 48 s after the order.** By then 52 pumps had all their confirmations, the median one after 8 s. The other 12 included pumps 1 and 2.
A result took 8 s to reach the median pump, and 21 s at the 90th percentile.

- **Route checks are the largest waste,** and not failovers. A late receipt makes a controller flag its retry, each relay on the path checks it, and congested relays refuse. With the faster receipts, relays started
  511 checks between 20 and 40 s after the cold start, instead of 16,756, but still 20,016 in the next 20 s, instead of 61,498.
- A refusal took 20 hops where its request took 7, because a loss burst on its way started a path search. The answer to a route check now starts none at a failing link. With a delay of 3 s in place of that rule,
  the refusals of one cell of 4,800 controllers took 310 hops a second instead of 570, from 50 to 90 s of its cold start.
- A delay of 1.5 s for every search, instead of 0.3 s, removed 95% of that cell's search copies and about 15% of its hops. The pump took no more handshakes a second, and a command would wait longer at a failed relay, so it was not kept.
- Few controllers fail over without a fault: 858 in the warm-up, probably because their first handshake took over 85 s, and 424 in the next 100 s. But about 500 a second prepare a standby's session, which is most of the third row.
- The summaries had not become idle before the order, because the cold start of the large cells had not ended. After it, version lists take 12,000 hops a second, and the empty packets 357,000 hops in all. A rotation therefore probably costs a node more than 1.3 times
  what it does with 12 pumps.
- Memory was 10.4 GiB at the end of the warm-up, against 11.7 before, and 11.2 GiB at the order. It then rose to 16.7 GiB, probably by the trace of `--timing`. The peak without that option was not measured.

What stands in the way of 15 s: the confirmations of the large cells must arrive within about 6 s, and a result must then cross 300 hops at under 30 ms each. The first is far off, and the second is
the best that a quarter of the field has shown.
