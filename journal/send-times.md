# Send times in a full frame

A reading had only its arrival time, so a ten-hour outage or a refill put 1,200 readings into one
minute. A 200-byte reading fills all 250 bytes of its frame, a controller has no wall clock, and a pump's
wall clock can be wrong.

## On the wire

| Option | Why not, or the result |
| --- | --- |
| Take 2 to 4 bytes from the link or routing header | Not built. It lengthens or weakens every frame for a field that only the two ends read. |
| The reading's age at transmission | Not built. Time in relays' queues, which is tens of seconds after an outage, becomes error. |
| Low bits in the header, high bits in the associated data | Not built. The pump would try up to 32 decryptions, which takes 5 bits from a 64-bit tag. |
| 12 bits of uptime, expanded from the previous message | Chosen. Messages are stored in order anyway. A pause of 4,096 s starts a new stream, whose request has the whole value. |

The bits came from the version nibble, which the frame repeats, and from the battery level, which now
travels in other segments and in a report when it changes.

## From uptime to wall time

The pump keeps the least delayed sample on its monotonic clock, so times follow a corrected wall clock at
once. After its restart, the first samples may have waited in a queue: at a latency of 20 s they would shift a
whole backlog by 20 s. So the stored estimate wins for 8 samples, unless the two differ by over 10
minutes. Using the controller's copy of wall time directly was rejected, because a session lasts up to 23
days, which is 160 s of drift at 80 ppm.

`tests/pump/send_time_test.cpp` holds each time to 1 s across a ten-hour outage, restarts of either
end, a refill of three boots and clock steps. Its clocks do not drift. On 20 real processes, the errors of
114 readings were between -0.61 and +0.33 s.

## In flash

We first stored 4 bytes of uptime in each record, which grew a reading from 220 to 224 bytes. The wear test's
levelling bound then failed (114.5 pages instead of 115), and we blamed that size. So records now hold the 12
bits in their padding, and the whole uptime and the origin in one record of 16.

The guess was wrong: the total of erases stayed at 22,955. Each page's count is a random walk (mean 219,
deviation 7 and maximum 243 over 90 days with 1,440 valve openings a day), and any change of format draws a new
maximum. The test now runs 360 days, which is nearer to the long run that the bound describes.

| Years of flash life | Readings | Commands | And a full order log | Valves |
| --- | --- | --- | --- | --- |
| Version 0.1.0, from 90 days | 19.1 | 12.6 | 10.2 | 10.3 |
| With times and the boot count, from 90 days | 19.1 | 12.6 | 10.2 | 10.1 |
| The same, from 360 days | 19.6 | 12.9 | 10.8 | 10.6 |

One allocation cursor for all logs should remove the random walk. It was not built.
