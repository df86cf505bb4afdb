# A pump's radio on a serial line

`fieldmeshd` could reach only the simulated medium. A real radio needs answers within 100 us, which Linux and USB cannot give.

| Protocol | Finding |
| --- | --- |
| `Phy` calls over the line | The round trip is at least ten turnarounds. |
| Commands and events with their own acknowledgements, as in Spinel | A second retransmission and reset logic, with its own tests |
| The medium's datagrams in SLIP with a CRC-32 | Chosen. Each datagram restates its sender's state, so the framing only has to drop corrupt packets. |

`RadioClient` and `RadioServer` are the two ends without a heap. The daemon, the emulated controller, the medium and the
co-processor share them. The price is bandwidth: a reply repeats up to 4 unconfirmed frames. A pump's 111 readings a second are
about 30 kB of the line's 100 kB a second without repetitions. That load has not been measured on a real line.

## Two crystals

The medium steps its estimate of a node's clock when the error passes 2 ms. On one host that never happens. Two crystals that
differ by 80 ppm cause it about every 30 s, and each step moves every sample phase that the pump has learned.

| Option | Finding |
| --- | --- |
| The co-processor estimates the host's rate | USB jitter of a millisecond would become phase error, where a sample lasts 0.3 ms. |
| The daemon corrects its boot clock | Chosen. A node needs only millisecond timing, so the jitter lands where it does no harm. In a test of 1,000 s at 80 ppm either way, the radio makes no step. |
