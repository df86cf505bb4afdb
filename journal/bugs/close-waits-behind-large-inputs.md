# A close waits behind a file, a query or an oversized request

**Found by** an independent test.

**How it shows.**
- Three requests with a block name of 128 kB of combining marks delay a close of all valves by about 30 s.
- After an MQTT command of 3 MB on a link of 256 kbit/s, a close has not run in 45 s.
- While a pump is down, the `/lockout` requests of 10 consoles delay a valve's status by 25 s.
- The reload of `sites.json` holds up a close for 0.2 s at 40,000 devices, and up to 3.4 s at 253,952.

**Cause.** Name folding is quadratic, and `block` has no limit. CONNECT states no maximum packet
size. Requests that wait for the mesh share threads with those that do not. The daemon parses `sites.json` in its event loop.

**Fix.**
- `select_group_sites` refuses a name over 1,024 bytes before it folds it, for every interface.
- CONNECT states a maximum packet size of 16 KiB, so the broker discards a larger command.
- `/lockout` and `/rotation` have 4 threads of their own. They are taken from the settings' lane, because the lanes already use nearly all of the node's 64 connections.
- The daemon and the station load a site list over 1 MiB on another thread. Meanwhile single commands, closes of groups and pauses use the previous list, and
  the bridge holds its events, not its commands. A smaller list takes about 25 ms at most, and applies to the very next command as before.

**Cost.** A command over 16 KiB gets no response. A group's close during such a load has `has_site_list: false`, as with an unreadable list.
A group's open, and the close of a block that only the new list has, still wait for the load, and so do the group commands after them.
Closing with both lists in turn was considered, and would report each valve's second close as a duplicate.

**Test.** `station/test_close_priority.py`. The [codec file](codec-file-blocks-station.md) has its own entry.

**Still open.** A group's close could overtake the waiting open with the previous list. The open would then still reach the valves that only the new list has, after a confirmed close,
which is worse than the delay. It would need a second, ordered pass for those valves, which was not built. `test_close_of_a_group_overtakes_an_open_that_waits_for_a_site_list` is the expected failure.
