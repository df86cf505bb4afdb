# Where the lockout answer's seconds went

40,000 nodes had the key after 1.7 s and the answer after 8.5 s, and a district of 64 pumps collapsed before any traffic. Every figure here is simulated, on seed 1 unless stated.
Other layers changed between the tables, so compare only within one.

## Confirmations

**Floor.** One frame from each controller, plus the full frames on their way: about 1.5 transmissions a node.

A relay merged only until it had sent its own batch. With loss, most batches came later, and queues held dozens of packets with one or two entries each.
Now a relay sends at most one partial batch in 50 frame times, and merges the others.

| 3,333 nodes, 15% loss, 4 rotations | Transmission attempts | Missing 2 s after the pump's order |
| --- | --- | --- |
| Before | 33,000 to 36,000 | 64 to 533 |
| **Late batches merged** | 11,000 to 12,000 | 1 to 123 |
| Also holds that fall linearly with the cost, and 100 ms longer | 12,000 to 16,000 | 120 to 240 |
| 100 frame times, and holds 300 ms longer | 13,000 to 18,000 | 208 to 680 |

Longer holds were a wrong guess: the nodes fall asleep again meanwhile. What remains is a relay near the pump that holds full batches for up to a second, because it
keeps to a failing link while it has a backlog.

## The summaries' path

**Floor.** 1.1 ms a hop. A sleeping relay took 20 to 25 ms, so three links of 32 hops took 2 s, which was half of the answer's time.

An empty packet now keeps a link's relays awake while the confirmations arrive. An awake hop takes about 5 ms, but the routes are renewed in the same seconds, so
only about 60% of a summary's hops met an awake relay when the packet was sent every 1.5 s.

| 6,500 nodes, 4 pumps in a strip of 24 km, 3 rotations | Slowest summary | `lockout_s` | Charge per node |
| --- | --- | --- | --- |
| Sleeping relays | 1.9 to 2.2 s | 3.7 to 4.3 s | 9.4 to 13.7 mC |
| **Paths woken twice a second** | 0.8 to 1.4 s | 2.3 to 3.3 s | 9.8 to 14.8 mC |

On seed 7, which no choice was based on, that strip gave these times for three rotations. They include the faster rotation, whose last adoption fell from 1.2 to 1.9 s to under 0.9 s.

| `lockout_s` | baf11e8c | 68e5600a |
| --- | --- | --- |
| 5% loss | 5.1, 7.7, 4.8 s | 2.5, 2.9, 2.7 s |
| 15% loss | 9.0, 6.1, 5.0 s | 4.5, 3.6, 3.2 s |

## The cold start of 64 pumps

The rate limit counted summaries, but a summary with 63 echoes has four fragments, the first seconds used the few pumps known so far, and a link had no limit of its own.
Each table was also sent again as its controllers joined. Four changes went in together, so their separate gains are not known:

- The interval follows the summary's size and the pumps in the site list.
- A link has a token bucket.
- A boot starts with one roll call.
- A table starts from the site list, so the pumps compute it. That saves about 750 chunks on each link of a district.

| 3,200 nodes, 64 pumps, 1 Mbit/s, 15% loss | Fragments | In the worst 20 s |
| --- | --- | --- |
| Before | 186,000 | 78,000 |
| After | 57,000 | 17,000 |

## Which links a result takes with 64 pumps

The district at a quarter of its distances, 6,250 nodes, one rotation:

| Links | Slowest summary | `lockout_s` | Transmission attempts | Charge per node |
| --- | --- | --- | --- | --- |
| The tree, repeats not slowed | 13.6 s | 15.8 s | 201,000 | 13.8 mC |
| The tree, a repeat costs 7 tokens | 14.6 s | 16.8 s | 147,000 | 11.2 mC |
| The same, results 15 frame times apart | 14.8 s | 16.8 s | 133,000 | 10.8 mC |
| Also links to the 3 nearest | 13.0 s | 15.1 s | 237,000 | 12.2 mC |
| **Also links to the 6 nearest** | 9.8 s | 11.5 s | 317,000 | 13.3 mC |
| Every link that has a route | 6.9 s | 10.0 s | 465,000 | 17.5 mC |

The tree's longest path is three times the field's width, and a train of 64 frames over lossy relays moves at about 10 frames a second, with stalls of 2 to 3 s.
The full district has paths four times as long, so it will probably miss 15 s. Two designs would help, and neither was built: a shortest-path tree for each origin, from distances
in the version lists, and results that name only what has changed, so that two share a frame.
