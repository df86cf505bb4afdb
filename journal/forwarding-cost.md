# The cost of forwarding a reading

## Problem

A relay spent 137,000 instructions, or 3.3 ms, on one reading and its receipt (`make firmware`, `forward_reading`). Half of
that is two passes of AES-CCM. A trace of QEMU's executed blocks showed the next largest part: `run_timers()`, which follows
every event, walked all 13 frame sources once for each of the four traffic classes.

## Options

| Change, each on top of the previous one | Instructions | AES-CCM of a frame | Code |
| --- | --- | --- | --- |
| None | 137,400 | 33,300 | |
| `-O2` for AES, CCM and BLAKE2b, and all four AES tables | 126,000 | 28,800 | +4 KiB |
| `-O3` for them, and a bit mask of the sources of each class | 113,600 | 27,500 | +8 KiB, with unrelated changes |
| `-O2` for three more files of the epoch layer (not taken) | 112,900 | 27,500 | +3 KiB |

The mask alone takes `run_timers()` from 7,750 to 6,060 instructions, and keeps the order in which sources are served.

A wrong guess: that newlib-nano's `memcpy()` and `memset()` are byte loops. Debian's build has the word-wise ones.

## Decision

The second and third rows. The simulator's AES-CCM costs fall by 15%, where the image's fell by 17%. Its cost of the timers stays,
because they are still growing.

What remains is Mbed TLS's portable AES, 48% of the total. A board's AES engine would take about half the time, through
`MBEDTLS_AES_ENCRYPT_ALT`; the emulated board has none.
