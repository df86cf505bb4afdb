# The lockout answer for 128 pumps, in seconds

## Problem

Three things made the answer slow or unreachable:

- Every pair of pumps exchanged tables: 47,000 hop transmissions for a rotation with 12 pumps, and an estimated 4.9 million with 64. It also needed a route between every pair, which nodes no longer keep.
- A controller confirmed with its next reading, which was 30 of the 35 s.
- One flat battery withheld the answer for good.

## Decisions

Only the chosen designs were built. The figures of the others are estimates.

| Who links to whom | Verdict |
| --- | --- |
| A star around the landmarks | 64 x 64 summaries over 150 hops, all through two neighbourhoods |
| The k nearest pumps | Clusters fall apart, and one stolen pump can be a cut vertex |
| A neighbourhood graph from exchanged route costs | A stolen pump can lie about its costs |
| **The two nearest of a lower id, and the two nearest** | Biconnected by induction, from local knowledge alone. About one pump in four needs a long link to a landmark. |

Pushing each summary over every link costs about four times the tree, so only the urgent one does.

| How a relayed summary is authenticated | Verdict |
| --- | --- |
| A tag for each receiver | 1 KiB a summary with 128 pumps |
| A second key pair in the certificate | Every installed pump would need a new identity |
| **XEdDSA under the device key** | 64 bytes. libsodium cannot convert the public key in that direction, so the signer sends the Edwards form, and the verifier converts it back. |

| How a pump knows that a summary is new | Verdict |
| --- | --- |
| A challenge before every "Yes", as before | Doubles the time across the district, and N echoes in each of N summaries if every pump is asked |
| Its arrival | A stolen pump can withhold it |
| Wall clocks | Pumps without a backhaul drift apart, and some are never set |
| **One echo for each pair of boots, then the sender's monotonic clock** | A lower bound that no relay can raise. It is early by the one-way delay. |

So the first table for a new state counts without a round trip if it arrives during the question, and is provably at most one challenge timeout older.
That is weaker than a challenge by that timeout, so it is [limited to questions that name their order](bugs/lockout-wrong-answers.md). Every other final answer takes a challenge.

| How confirmations are merged | Verdict |
| --- | --- |
| One XOR of all tags, 70 ids a frame | One controller with a stale session spoils 69 honest ones, without any attacker |
| **A 5-byte tag for each, 26 a frame** | Nothing to spoil. 16 attempts for each controller and state bound a forgery to 2^-36. |

"Silent before the order" could have meant "last heard before the order". Every unconfirmed device satisfies that, including a region that the thief has just jammed.
So it means silent for longer than a keepalive interval at the time of the order. The price: a device that dies within 65 s before an order withholds the answer to it.

## Measurements

Simulated, one seed each, with the brief's density and load, a revocation handed over in a corner, and the first version of this design:

| Field | Last adoption | `lockout_s` | Frames per node, before and after | Charge per node | Reading p99 during the rotation |
| --- | --- | --- | --- | --- | --- |
| 1,500 nodes, 3 pumps | 0.56 s | 1.7 s | 6.5, 6.6 | 10.2, 10.3 mC | 0.44, 0.42 s |
| 5,000 nodes, 2 pumps | 0.9 s | 3.8 s | 8.5, 11.9 | 12.4, 14.5 mC | 0.86, 0.98 s |
| 2,400 nodes, 24 pumps, 1 Mbit/s, 15% loss | 1.1 s | 9.8 s | 11.2, 17.9 | 22.0, 29.3 mC | 2.8, 1.3 s |

The last two "after" figures include route checks that the "before" build did not make, about 4 and 11 frames per node, so they overstate this design's cost.

A trace of those runs showed three things:

- Each pump had its confirmations 2 to 3 s after the order. A few dozen came only after a ping. In one cell, holds of 0.5 s that halve at cost 30 gave 6.8 s, and 0.3 or 0.9 s that halve at cost 10 both gave 2.6 s.
  That is one seed, so the choice of 0.6 s and 10 is a guess within that range.
- The guess that a rotation takes one frame from each pump was wrong: controllers that joined late stayed in the inline changes, and made it two or three. With 24 pumps six hops apart,
  the pumps' radios then took 7 s for the flood. Stable changes now move into a patch attachment.
- After a cold start, each of 24 pumps published about 24 summaries, most of them while it still knew few pumps.

With those changes, 40,000 nodes and 12 pumps (seed 1, the run ended 13 s after the order) adopted within 1.7 s and gave `lockout_s` 8.8 s, against 35 s before and a target of 5 s.
The reading p99 was 1.5 s in those 13 s, and 0.9 s over the whole run. On 300 real processes with 3 pumps, `lockout_s` was 1.2 s. [Later changes](lockout-speed.md) came from traces.

**A failure.** A pump that was cut off in its first seconds showed another as `counting` for ever, because each repeated challenge restarted the timeout.
