# An attack on the wake-up, written without its design

## Problem

The author of the first `false_wake` had read the wake-up's design, so it could share that design's blind spots.

## Method

A model that had written none of the product wrote a second one. Until that was committed, it did not open the
wave, the token window, the tone detector, medium access, their docs and journals, or the first tactic.
It was not wholly blind. The radio model mentions a tone, the threat model mentions tokens, the header
of the radio interface says that a wake strobe alternates between two channels, and it read the token's format
in `order_token.h`.

A capture of three rotations on 200 nodes showed strobes of 26 ms. They alternate long frames on channel 0 with
18 bytes on channel 15, which hold an odd index and 10 bytes. The first sender's are all zero.

Each variant then ran alone, from one revoked thief, in low power on `gfsk-2m` with the core of 85575bd:

- **Current:** the median in mA at one hop, over 90 s on 300 nodes.
- **Delay:** the mean last adoption in seconds of four rotations on a strip of 600 nodes and 9 km, with the thief
  beside the hand-over, 3 km from it, or 8 km from it.

## Options, on 3 or 6 seeds

A strobe lasts 26 ms and is followed by 104 ms of silence, unless stated.

| Variant | Current | Beside | 3 km | 8 km |
| --- | --- | --- | --- | --- |
| No attack | 0.112 | 0.54 | 0.61 | 0.51 |
| The zero token, or the last order's own | 0.298 | 0.65 | 0.54 | 0.51 |
| The last wave's token | 0.298 | 0.56 | 0.58 | 0.51 |
| Zero, with random sources and powers | 0.305 | 0.53 | 0.57 | 0.54 |
| Zero, with silences of 26 ms, 500 ms and 2 s | 0.322, 0.303, 0.314 | 0.51 to 0.61 | 0.54 to 0.58 | 0.53 to 0.59 |
| Zero, with no silence | 0.994 | 1.30 | 1.51 | 0.68 |
| A random token 1, 15, 29, 31, and 33 to 60,001 indexes ahead | 0.300, 0.299, 0.356, **0.372**, 0.298 | 0.52 to 0.65 | 0.52 to 0.56 | 0.51 to 0.57 |
| 31 ahead, for 2 s in every 10 s | 0.441 | 0.87 | 0.62 | 0.55 |
| Announced broadcasts of random bytes; calls to one neighbour | 0.232; 0.163 | 0.53 | 0.54 | 0.54 |
| Single full frames on channel 0, 1, 4 and 25 ms apart | 0.204, 0.172, 0.135 | 0.88, 0.78, 0.65 | 1.21, 1.20, 0.79 | **1.74, 1.38**, 1.11 |
| Those frames, and in one burst of ten a strobe 31 ahead | 0.347 | 0.75 | 0.90 | 1.24 |

The last row, with one strobe in eight a replay, is the blind tactic, 5ae92b5. No variant moved the median
beyond three hops from 0.113 mA by more than 0.001 mA.

- **Rate.** Receivers have a budget, so the current hardly depends on the rate until the strobes jam the channel. Strobes
  without silence broke `traffic_flows`, and strobes of 2 s held a rotation for up to 4 s. The threat model
  concedes both to a jammer, so the tactic keeps to a fifth of the time.
- **Wrong guess: replay a new wave at the far end, so that nodes sleep again before the key arrives.** It helps
  the mesh. Over 115 hops, the mean of 12 rotations fell from 2.1 s to 1.4 s.
- **Wrong guess: the radio pads a wake frame.** The caller does, so the blind strobes were streams of short
  frames and no tone. That explains why they delayed nothing, and it found the costliest variant by accident.

## The merged tactic

Alone, the first tactic proved as strong as the blind one: its tones delay a rotation as much as the single frames do.
A tone (0.34 mA) and short frames 31 ahead (0.38 mA) are stronger in equal shares than either, and the single frames
then add nothing. The first tactic's six variants share one strobe in 16, because they would expose a wake-up that accepted them.

| 12 fresh seeds; the worst of 48 rotations in brackets | One hop | Two hops | Beyond three | Beside | 3 km | 8 km |
| --- | --- | --- | --- | --- | --- | --- |
| No attack | 0.115 | 0.113 | 0.113 | 0.55 (0.83) | 0.56 (1.22) | 0.58 (1.92) |
| First tactic, 85575bd | 0.368 | 0.170 | 0.113 | 1.04 (2.07) | 1.19 (2.89) | 1.36 (3.37) |
| Merged, dde058d | 0.390 | 0.159 | 0.113 | 1.15 (2.37) | 1.13 (4.36) | 1.46 (2.65) |

The first tactic had 0.159 mA at two hops and delays of 0.86, 1.05 and 1.24 s on 12 other seeds, so only the
gain at one hop is clearly above the noise.

## The rate beside other attacks

Among all attacks, `false_wake` gets one burst in 11 or 12, about 2% of the time. With a schedule of its own, and the ten
other attacks of `rotation_active_thief.toml` in their fifth of the time, on 8 seeds:

| Its share of the time | One hop | Two hops | Beside | 3 km | 8 km |
| --- | --- | --- | --- | --- | --- |
| 2% | 0.510 | 0.214 | 0.86 | 0.78 | 0.82 |
| 5% | 0.498 | 0.207 | 0.96 | 0.86 | 1.00 |
| 10% | 0.556 | 0.188 | 0.94 | 0.96 | 1.08 |
| 20% | 0.683 | 0.202 | 0.96 | 1.19 | 1.07 |

**Wrong choice: 20%, in dde058d.** A thief then transmits for 40% of the time, and three in one yard hold the control
channel for good. Failures of hard yards rose from about 2% to about 12%. That is jamming, which may delay traffic,
and the deadlines of `traffic_flows` assume that no thief jams. It also changed the load of every test with a thief.
So the attacks share one fifth again. Alone in that fifth, `false_wake` delays a rotation at least as much as any row
above, and the benchmarks `rotation_false_wake` and `false_wake_for_an_hour` run it so.

**The delay is not only jamming.** Announced random frames with the same pacing delay nothing, and single
frames in 4% of the time double the last adoption.
