# Running and measuring the Cortex-M4 image in CI

The image was linked for its size, but never executed. Its first run in an emulator showed that it missed every wake
tone, that it could not answer within the turnaround, and that a boot took seconds. Nothing checked the simulator's costs against it.

## How to measure

QEMU's `mps2-an386` with `-icount` gives exact instruction counts. It has no cycle model. The cycles per instruction (1.4 in
cryptography, 1.8 elsewhere, up to 2.0 in the radio interrupt) come from one earlier run of the same code against the
Cortex-M4's published cycle table, without flash wait states. Nothing has run on hardware.

| Workload for the handlers | Finding |
| --- | --- |
| The emulated node among real daemons | Not built. The mix of frames and timers differs in each run, and the first ratios were near the limit, so the check would have been flaky. |
| Replaying a host's recording | Not built. One different order of argument evaluation would change the random numbers and make every later frame invalid. |
| A pump and 15 controllers in one image, in virtual time | Chosen. Each run is the same, and all of it takes 5 s. The price is that `src/pump` must compile for ARM. |

## Counts

The model's figure is what `cost_model.h` charges for the same calls. The three handlers exclude cryptography.

| Operation | Instructions | Image | Model / image |
| --- | --- | --- | --- |
| Signature check | 1,347,257 | 29.5 ms | 0.95 |
| X25519 | 1,182,910 | 25.9 ms | 1.00 |
| AES-CCM, 10 bytes; a full frame | 6,715; 33,285 | 148; 729 us | 0.98; 0.97 |
| Hash, 32; 1,024 bytes | 8,287; 47,315 | 182; 1,036 us | 1.00; 0.92 |
| PRF, 32; 230 bytes | 14,861; 20,512 | 326; 450 us | 0.90; 0.89 |
| Handling a frame | 4,954 | 139 us | 1.55 |
| Handling a transmit result | 1,575 | 44 us | 1.53 |
| The timers | 8,042 | 226 us | 1.03 |
| Joining 15 neighbours | 59,642,108 | 1.34 s | 1.04 |
| Forwarding a reading | 136,469 | 3.3 ms | 1.02 |
| Sending a reading | 240,315 | 6.2 ms | 1.08 |
| Relaying an order and its key | 3,523,937 | 82 ms | 1.06 |
| One record of a log scan, without decoding | 2,576 | 73 us | 1.81 |
| Scanning 1,000 ids; 8,000 in 8 orders; 8,001 in one | 269,543; 2,725,272; 2,188,426 | 6.6; 69; 54 ms | 0.83; 1.10; 0.89 |
| Finding an id among 1,000 | 5,591 | 157 us | 1.85 |
| Boot: empty; full logs; with 8,000 ids too | 495,223; 17,981,290; 26,120,209 | 14; 506; 727 ms | 1.24; 1.09; 1.06 |

One cost per call and one per byte could not fit both kinds of flash scan. With 10 us and 300 ns, a log scan was 14% too
expensive and an id scan 59% too cheap, because locating an id costs far more than reading it. So a read of one id has its own cost.
The cost per byte is fitted to whole boots and sends, which also decode the records, and so overcharges a bare scan.

| Radio interrupt | Instructions | Time |
| --- | --- | --- |
| From a frame to `send_frame()` | 456 | 14 us |
| The same if the frame is hashed and copied first | 2,152 | 67 us |
| From a timer to `send_frame()` | 725 | 23 us |
| Longest masking by the main loop | 301 | 9 us |

The hardware leaves 55 us of the turnaround. The receive queue is lock-free, so that the copy of a frame masks nothing.

## Compiler options

At `-Os` the timers took 376 us, and the model's 225 us was 39% too cheap. These rows are before the changes to the boot.

| Options | Code | Timers | Forwarding |
| --- | --- | --- | --- |
| `-Os` | 280 KiB | 376 us | 4.1 ms |
| `-Os` with link-time optimization | 249 KiB | 385 us | 4.5 ms |
| `-O2` | 340 KiB | 222 us | 3.0 ms |
| `-O2` with link-time optimization | 341 KiB | 186 us | 2.8 ms |
| `-O2` except for `epoch/` and the libraries | 320 KiB | 231 us | 3.4 ms |

The last is chosen, with `-O2` also for the two files that read revoked ids. It meets the model and leaves room to grow. Link-time
optimization would change the call graph files that the stack estimate reads.

## The boot

The wrong guess was the outbox: with a full outbox alone, a boot took 0.8 s. The time came from a full inbox. The valve reads every
message at the start, and each read searched from the log's end and then decoded a page from its start.

| Change, cumulative | Full logs on new flash | On flash that the outbox has cycled through |
| --- | --- | --- |
| None | 3,514 ms | 8,173 ms |
| A read resumes where the last one ended, and a page's logical address is solved for | 488 ms | 645 ms |
| CRC-32 four bytes at a time, for 3 KiB of tables | 443 ms | 589 ms |
| The valve's redesign, which reads the inbox once instead of twice | 382 ms | 506 ms |

`PageMap` used to try all 128 logical pages against a record's checksum. A CRC can be run backwards, which gives the address in one
pass. The two changes of the second row were not timed apart on the image. In a host profile they removed 159 and 11 of 187 million instructions.

## The emulated board

QEMU's UART delivers about 11 kB a second, one byte for each wake-up of its main thread, which a loaded machine makes worse. The board
reads a pseudo-terminal through semihosting instead. The bytes on it are the same as between a pump and its
[co-processor](serial-radio.md), so the emulated node also tests that protocol.
