# A yard under interference delivered a few readings late

**Found by** random scenario 3, which is a sample of the campaign in the test suite. **Fixed.**

The yard has 141 nodes and 3 pumps. Channels 0 to 3 are jammed for 60% of the time, in bursts of 3 s, and that never ends. 12 readings arrived after their deadline, the slowest after 243 s.

**Cause.** All nodes moved to channel 8, and congested it. After two failures a jammed node searched for its neighbour's rare visit, with 590 ms of strobes. A trace
showed 37 such searches at any instant, and 95% of them failed, which started more. Every other attempt also strobed for 3 ms, to meet a frequent visit, although its
receiver had moved to channel 8 too.

| Change, each on top of the last | Readings: median, slowest | Slowest command |
| --- | --- | --- |
| None | 23 s, 167 s | 162 s |
| **No search on a congested channel** | 4.1 s, 52 s | 52 s |
| Only one search in 8 in a dense layout (not kept) | 2.4 s, 55 s | 39 s |
| One strobe in 3 of 4 attempts that found channel 8 busy | 0.32 s, 39 s | 6.7 s |
| The same in 15 of 16 | 0.29 s, 13 s | 4.5 s |

The product does so in all such attempts, because the others are frequent enough. Each row is one run.
