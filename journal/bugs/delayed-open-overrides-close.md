# A delayed open was stored after a later close

**Found by** two independent tests of the fix for [commands that waited](commands-that-waited-in-the-station.md).

| Symptom | Cause |
| --- | --- |
| An open over MQTT or HTTP ran after a later close on the other interface: 17 to 19 of 20 tries after a pause | The station checked the database and then sent, while the other thread's close was not committed |
| The rest of a block's open that had timed out ran after the next close | The daemon still read the abandoned connection |
| A cancel, or a close before a step of the clock, did not supersede a waiting open | The check compared the wall times of stored commands |
| The retry of a partly stored block ignored its expiry and a close | One stored member made the whole block a retry |
| An open was refused because of an earlier cancel on its own interface | The close that a cancel sends was not recognised |

The command line had no check at all.

**Fix.** The check is in the daemon, which also stores the command. The station and the command line date each command
relative to its connection, so no clock is shared, and a forwarded socket works. The daemon keeps the monotonic time of each
valve's latest commands. It has none from before its start, so it refuses an older open, just as it withdraws queued ones.

**Rejected, and limits.** A lock in the station would not cover the command line or a stalled daemon. Dropping the requests
of a closed connection would drop closes too. Within the first second, an MQTT open is dated by the last data on its socket,
because the earlier bound would refuse an open that directly follows a confirmed close.

**Cost.** An open that runs concurrently with another client's close can be refused. An open or a cancel by `fieldmesh valve`
needs a daemon of this version. At first a close did too, which a further test found.

**Test.** `tests/blackbox/station/test_delayed_commands.py`.
