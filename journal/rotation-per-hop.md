# The time per hop of a rotation

**Problem.** The last of 40,000 nodes should have the key within 1.0 s, 34.6 km from the hand-over. The wave took 30 ms per km, and the key about 38.

All runs are on a strip of 1,500 nodes and 10 km with traffic, 4 rotations each. A slope varies by about 1 ms per km between runs.

## The wave

I followed the senders of the wake frames back from the far end. A link of this critical path was 152 m long, and took 4.6 ms: 1.4 ms until the receiver's sample,
0.9 ms for the tone check, 1.7 ms for the scan and 0.6 ms for the CPU. So the sample interval was the smaller part.

**Floor.** As a branching random walk with 14 neighbours and samples 18 ms apart, the wave takes 11 ms per km with an overhead of 0.7 ms per link, 16 with 1.5 ms, and 20 with 2.2 ms.
The model's CPU costs, one turnaround and one short frame are 0.7 ms. For 34.6 km that is 0.38 s, and 0.48 s with the strobe, one signature check and the key's last hops.

| Change | ms per km | Kept |
| --- | --- | --- |
| After the changes for [late adoptions](late-adoptions.md) | 27.7 | |
| **A tone is recognised after 200 us, not 800, and the strobe starts before the timers run** | 22 | Yes. Preambles became chains of short frames, so that they are no tones. The second part alone gains 5%. |
| A tone is recognised after 100 us | 21.2 | No: a preamble could pass for one |
| The strobe starts with the short frame | 24.4 | No. No receiver scans yet. |
| Padded frames of half the length at first | 24.8 | No: more samples fall into the gaps |
| Strobes of 5 intervals per neighbourhood, not 8 | 21.5, 22.2 | No |
| Each tone covers a neighbour's predicted sample, and the short frame follows at once | 20.6 to 21.8 | No: 4% for a list of samples in each request |
| A pause of 8 to 12 ms after the first 3 or 4 frames, to keep the wake channel clear at the front | 23 to 25 | No |
| 2 to 5 ms of short frames on channel 0 itself, and the tone only 4 to 20 ms later | 43 to 55 | No |

I expected the last row to reach 14 ms per km, because a lone short frame is decoded within one sample. Its thin front probably dies out every few hops, and then waits for the tones.
I also expected the sum of all tones to wake nodes ahead of the front. In the simulator a sample starts a check only for a single signal of 8 dB.

The hand-over now starts the wave before its signature check, which gains 29 ms at a controller. [An earlier entry](key-front.md) feared that a damaged copy of an order would use up the wake token. It does, and the intact copy then
takes the slow path, as after a thief has replayed that token.

## The key

A link of its critical path took 9.9 ms for about 200 m: 1.9 ms to unwrap and store, 3.6 ms for the jitter and 12 wraps, and 4.4 ms on the air, mostly backoff.

| Change, each on top of the last | ms per km |
| --- | --- |
| None | 38 |
| **8 backoff slots instead of 32, and 16 for the order's head** | 33 |
| **6 wraps unless more neighbours have none** | 30 |
| **Strobes for one period instead of two**, and 8 slots for the head too | 27.5 |
| One strobe, or 4 slots (not kept) | 29 to 31 |

The shorter backoff had [failed before](key-front.md), at the last node. With the new repairs, that loss has not recurred.
Not built: computing the pads while the node waits for the key, about 1 ms per link. A pad would have to depend on only the 8 bytes of the commitment that the order names.

## 40,000 nodes

`full_40000` with seed 1 and two rotations, at 20 and 26 s: the last adoption after 1.05 and 0.86 s, and 99% after 0.94 and 0.82 s. Only the first starts in a quiet field, as in the benchmark. I did not find why the second wave is faster.

In the first, the pump of the far corner opened its seal after 0.79 s, and 98% of that corner had the key after 0.98 s. Three nodes came later, at most 0.16 s after their neighbours.
Across a square the wave takes 24 to 26 ms per km, probably because the edges of a strip have fewer interferers. On a square of 6 km, shorter strobes and fewer frames on the first wake channel did not change that.
The shorter strobes left nodes asleep for 0.5 s in half of the rotations. So the wave is the bottleneck: 0.87 s, against a floor of 0.38 s.
