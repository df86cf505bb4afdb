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

What remains, none of it traced further:

- The three largest cells do not keep up at 1 Mbit/s and 15% loss. Readings that were sent in the first second are
  late, so their cold start has probably not ended.
- The summaries never become idle: 1,500 to 2,400 packets and 80,000 to 195,000 hops a second. Pumps 1 and 2 are both the
  landmarks and the most congested.
- Packets between controllers and other pumps than their own, which are failovers or route checks, reach 140,000 hops a second with no fault.
- Memory is 11.7 GiB at the end of the warm-up. A node's firmware and hardware take 64 KiB. Packet queues keep their
  highest size, and the nonce audit and the recording grow with the frames.

`district_tenth_year` has not been run: it would take over 20 minutes. A copy with 12,500 nodes and 8 pumps, before the
faster failover and the repairs for sinkholes, had 18,000 undelivered readings 146 s after a pump of 3,900 controllers failed.
