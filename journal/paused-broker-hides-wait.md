# An open that waited in a paused broker ran after its expiry

**Found by** an independent test of the fix for [commands that waited](commands-that-waited-in-the-station.md). Mosquitto
was paused for 10 s, and the 41st command of a publisher ran with its whole expiry of 3 s, after a confirmed close.

**Cause.** A command was dated by the last probe that the broker had answered. Mosquitto reads its clients in turn, so it
answered the newest probe before it read the rest of the publisher's backlog.

**Fix.** After a second without an answer, the date advances only with requests that are sent 2 s after the next answer.

**Second attempt.** A further test broke that fix in three ways. A close of another publisher overtook the open inside the
backlog; an open in a backlog now yields to any close in it. A pause of the station hid that of the broker; it now holds the
date too, for 0.2 s. Repeated stalls kept one date for ever; a new stall now advances it.

**Limits.** If the broker is running again by the time that a paused station resumes, its order is trusted. MQTT carries no time of publication, so a backlog that takes the broker longer than that is dated too late.
The first case has an expected failure in `tests/blackbox/test_known_issues_station.py`.

**Cost.** A new open in those 2 s counts as delayed, and is refused if its valve had a close during the stall.

**Test.** The tests of a paused broker in `tests/blackbox/test_delayed_commands.py`.
