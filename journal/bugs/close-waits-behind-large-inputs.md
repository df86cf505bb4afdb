# A close waits behind a file, a query or an oversized request

**Open.** No fix has been tried. The causes are from reading.

**Found by** an independent test.

**How it shows.**
- Three requests with a block name of 128 kB of combining marks delay a close of all valves by about 30 s.
- After an MQTT command of 3 MB on a link of 256 kbit/s, a close has not run in 45 s.
- While a pump is down, the `/lockout` requests of 10 consoles delay a valve's status by 25 s.
- The reload of `sites.json` holds up a close for 0.2 s at 40,000 devices, and up to 3.4 s at 253,952.

**Cause.** Name folding is quadratic, and `block` has no limit. CONNECT states no maximum packet
size. Requests that wait for the mesh share threads with those that do not. The daemon parses `sites.json` in its event loop.

**Fix to try.** Limit each input before the work on it, parse files outside the mutex, and give `/lockout` and `/rotation` their own threads.

**Test.** None yet. The [codec file](codec-file-blocks-station.md) is fixed.
