# A stall after a restore was caused by the test's frame tap

**Found by** an independent check of the promises on 160 processes (seed 5301, 2 of 2 runs). About 20 messages of a
few neighbours of a restored pump never arrived, and up to 7 readings were not refilled.

**Wrong guess.** Those controllers had the last key and a route, so it looked like a stall in the refill.

**Cause.** The check relays the medium's datagrams through a tap, which read at most 2,048 bytes of each. A burst
of frames takes up to 2,163 bytes, so the tap truncated the bursts of a backlog every time.

**Result.** No change to the product. With a 64 KiB buffer, one run of that seed on 0.2.0 delivered every message
within 15.5 s of connection, except 11 that went with their sender's disk. Six readings were not refilled, all from
controllers that had lost their disks too.

**Test.** None, because the tap is not part of the project.
