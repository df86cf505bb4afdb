# Samples of 20 us

**Problem.** On the corrected model a sample cost 2.58 uC: 1 uC for the wake-up, and a window of 253 us that had to span the gap between
two strobes. Samples took 0.076 of the median 0.106 mA, and their interval of 34 ms set the speed of the wake wave.

## The wave against the interval

A strip of 1,500 nodes and 43 hops without traffic; the slope of each node's first wake frame, over three rotations.

| Interval | Window | Wave, ms per hop | Samples, mA (computed) |
| --- | --- | --- | --- |
| 33.9 ms | 253 us | 8.9 | 0.076 |
| 28.0 ms | 120 us | 8.4 | 0.063 |
| 18.1 ms | 253 us | 6.0 | 0.143 |
| **18.1 ms** | **20 us** | **6.0** | **0.062** |
| 9.0 ms | 253 us | 4.5 | 0.285 |

I expected the short window to slow the wave, because it can fall into the 312 us that a sender spends on the wake channel. It did not.

**The floor.** The wave takes about 3 ms a hop, for the tone check, the scan and the token, plus a sixth of the interval. At 0.062 mA the interval cannot be below 16 ms,
because of the wake-ups alone. So 127 hops take at least 0.72 s with this wave, before two signature checks and the key.

## What must reach a 20 us sample

| Option | Broadcasts missed (computed) | Cost |
| --- | --- | --- |
| A window of 120 us, and strobes one turnaround apart | None | An interval of 28 ms |
| Strobes padded to a full frame | 9% | Each receiver listens for 1.6 ms |
| **Strobes without a gap** | None | The train occupies the channel. The transmitter must chain frames. |

A unicast's strobe follows a preamble instead. Timers still allow 36 ms for a sleeping neighbour, so the layers above kept their tuning.
On a congested channel, senders mostly keep their gaps and receivers their long window.

## What went wrong

| Median current | Cause | Change |
| --- | --- | --- |
| 0.29 mA | A cold start looked like a jam, so every node used both channels for 100 s. A radio that is awake counted any tone within 30 ms, which is far more sensitive than a sample. I first blamed weak gapless strobes, twice. | Only evenly spaced measurements count |
| 0.123 mA | A receiver locked on to each next strobe, and stayed on for the rest of the train | A sample may end between two frames |

## Result

700 nodes at a reading every 30 s, without an event.

| | Median, mA | p99, mA | Reading p50, s | Reading p99, s |
| --- | --- | --- | --- | --- |
| Before (seed 1) | 0.105 | 0.275 | 0.18 | 0.38 |
| After (seeds 1, 2) | 0.094 | 0.288, 0.297 | 0.11, 0.13 | 0.26, 0.33 |

One pump's 3,333 nodes, seeds 201 and 202:

| | Median, mA | p99, mA | Reading p99, s | Command p99, s |
| --- | --- | --- | --- | --- |
| Before (one seed, and earlier upper layers) | 0.110 | 0.354 | 0.87 | 0.87 |
| After (chosen) | 0.099, 0.098 | 0.418, 0.400 | 0.60, 0.68 | 0.78, 0.72 |
| Also retries as far apart as before | 0.097, 0.098 | 0.385, 0.351 | 0.76, 0.68 | 0.82, 0.85 |

The preambles cost the relays more than the samples save them, so the p99 misses its target of 0.30 mA. The last row is
[a patch](energy-samples.patch) for commit `34a34c07`. It costs commands up to 0.13 s, and with it `ThiefThatRenumbersFramesRelaysEachPacketOnce` counted 100 duplicates, one too many. Readings beside [hostile transmitters](wake-scans.md) became slower. 40,000 nodes were not measured.
