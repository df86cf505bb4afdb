# Where a busy relay's charge goes

**Problem.** One pump's 3,333 nodes had a p99 current of 0.40 to 0.44 mA, against a goal of 0.30. It was 0.34 before the second control channel and the short samples.

## Breakdown

I traced every period in which a radio was awake, and classified it by its frames. These are the means of the 40 nodes around the p99, which draw 0.41 mA and relay about 5 frames a second.

| Cause | mA |
| --- | --- |
| Sending readings, with strobes and acknowledgements | 0.095 |
| Samples, the rare visit and sleep | 0.070 |
| **Frequent visits to channel 8**, and overheard strobes | 0.07 |
| Receiving readings | 0.051 |
| CPU | 0.04 |
| Failed strobes, 2.4 a second | 0.030 |
| Receipts, both ways | 0.026 |
| Beacons, both ways | 0.014 |

The field had no interference, but 81 nodes used both control channels, and they were the busy ones. A loss burst of over 1 s starts a search, which succeeds when the burst ends. One failure
on channel 0 afterwards moved the link to channel 8 for a minute, and both its ends visited that channel before each sample for 100 s more.

## Changes

Seed 201 and, after the comma, 202; 120 s of steady state.

| Change | Median, mA | p99, mA | Reading p99, s | Kept |
| --- | --- | --- | --- | --- |
| None (90 s; 60 s) | 0.097; 0.096 | 0.397; 0.442 | 0.57; 0.74 | |
| **A link retries channel 0 after 1 s, and an exchange there resets the count of those on channel 8** | 0.096 | 0.358 | 0.78 | Yes |
| **Also, receipts back off 72 ms more for each failure** | 0.096, 0.095 | 0.353, 0.346 | 0.55, 0.64 | Yes |

Each of these is on top of both:

| Change | Median, mA | p99, mA | Reading p99, s |
| --- | --- | --- | --- |
| All retries from the second back off twice as long | 0.095 | 0.361 | 0.62 |
| Traffic is spread only below a load of 20, not 32 | 0.095 | 0.469 | 0.57 |
| The spreading term counts twice | 0.104, 0.106 | 0.333, 0.333 | 0.68, 0.63 |
| It counts three times | 0.112 | 0.312 | 0.71 |
| It counts 7 times beyond a load of 9 | 0.103, 0.107 | 0.329, 0.348 | 0.70, 0.73 |

None is kept: more spreading makes the median miss its goal of 0.10 mA, and the p99 still misses its own.

The extra backoff of receipts was [removed later](air-around-a-pump.md#a-districts-largest-cells): on long lossy routes, it made them slower than the timeout.

## What remains

At the present load of the p99 node, the frames, samples, beacons and CPU alone take about 0.28 mA. The rest is mostly failed strobes: 15% of first attempts fail on strong links, where loss bursts explain 5%.
Two senders that aim at one sample probably cause most of the others. Holding readings for 100 ms to fill bursts would save about 0.02 mA (computed), and add 0.3 s to their latency.
