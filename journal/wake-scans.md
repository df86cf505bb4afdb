# Wake scans that attackers cannot exhaust, and transmitters beside a pump

**Problem.** False tones used up `kToneScanRate`, so an attacker's neighbours missed the genuine wave. Each forged token also cost 31 hashes,
and a stream of them filled the receive queue, so that the radio answered no strobe.

## Design

Any budget below the rate of samples can be exhausted. So one scan in 24 frame times is free, which bounds the cost at an eighth of the time, and the
budget pays only for further ones. A scan goes on after a forged frame, and none follows one that has found a frame. The radio drops copies, and the node
checks distant tokens once a second. None of this acts in a quiet field.

When both control channels are partly jammed, senders and a receiver that is awake move to whichever is clear.

## Results

Rows are cumulative. Left: the last adoption in three rotations on 900 nodes, a tenth of which run `false_wake`. Right: the reading p99 on 1,000 nodes at
111 readings a second, with 12 revoked transmitters 25 m from the pump.

| Change | Last adoption, s | Reading p99, s |
| --- | --- | --- |
| One control channel | 3.4 to 3.9 | 114 |
| [A second one](second-control-channel.md) | 1.7 to 2.2 | 9.1 |
| Free scans, and the filters | 0.7 to 0.8 | 16.8 |
| The clear channel of two jammed ones | | 3.1 to 7.4 (4 seeds) |
| [Energy samples](energy-samples.md), and evenly spaced measurements of a jam | | 6.7 to 29 (5 seeds) |

The first three rows are one seed, and the right column varies by a factor of four between seeds. I did not find the cause of the last row's loss. The thief's strobes
last one sample interval, so its pauses have halved too; and a jam of short frames is no tone, so some nodes may not detect it.

[A later entry](late-adoptions.md) removes the slow rotations. With those changes, and those to [the second channel](bugs/yard-under-interference-is-late.md) and to full relays, the reading p99 of the 3,333 nodes below was 2.0 to 6.3 s (4 seeds). The worst seed gave 11.5 s at `b734e895`, with 3 late messages.

With the last row and 3 seeds, 3,333 nodes had a reading p99 of 17 to 27 s, and 44 to 81 late messages. On 3,000 nodes with 300 attackers, 11 of 12 rotations
took at most 2.9 s, and one 6.2 s. With the final key, 8 rotations on 2 other seeds took 1.5 to 2.2 s. The attackers hold the median current at 3.5 mA (2.9 mA with one channel and long samples, on 900 nodes).
