# An open that waited in a paused broker ran after its expiry

**Found by** an independent test of the fix for [commands that waited](commands-that-waited-in-the-station.md). Mosquitto
was paused for 10 s, and the 41st command of a publisher ran with its whole expiry of 3 s, after a confirmed close.

**Cause.** A command was dated by the last probe that the broker had answered. Mosquitto reads its clients in turn, so it
answered the newest probe before it read the rest of the publisher's backlog.

**Fix.** After a second without an answer, the date advances only with requests that are sent 2 s after the next answer.

**Second attempt.** A further test broke that fix in three ways. A close of another publisher overtook the open inside the
backlog; an open in a backlog now yields to any close in it. A pause of the station hid that of the broker; it now holds the
date too, for 0.2 s. Repeated stalls kept one date for ever; a new stall now advances it.

**Third attempt.** The next test found that an open ran after a later close if the stall was below 1.5 s, and after another
publisher's later cancel in a backlog. A probe every 0.5 s could not show a shorter stall, a wait below 1 s was ignored even
after one, and a cancel shared the channel of the opens. Probes now leave every 0.1 s, a silence of 0.3 s is a stall, every
command after a stall is dated from before it, and a backlog's cancels have their own channel. Each stall has its own record, so
a busy station does not keep one date.

**A cancel that yielded to an earlier open.** That test's lead was right too. A waiting cancel was dated by its earliest
time, and an open by its storage, so the cancel was refused and the valve stayed open. It now yields only if the open's
earliest time is after its own latest. Dating it late throughout was tried and dropped: it would withdraw a later, unsent close.

**No rule without a threshold.** MQTT carries neither the time of publication nor the publisher. "Close, then open" from one
client reaches the station as the same packets as an open that another client's close overtook in the broker. Likewise, an open
that arrives just after another interface's close may or may not have been published before it. A rule that always prefers the
close refuses the ordinary sequence, so only evidence of a stall can decide.

**Fourth attempt.** If the broker was running again by the time that a paused station resumed, its order was trusted. The station cannot tell that from a pause
of its own, so it now trusts no order among the commands that it reads together after a stall. Treating each of its stalls as one of the broker was rejected:
an open that follows the reply to a long command [would be refused](own-work-taken-for-broker-stall.md). An independent test then resumed both at once, so that
the close was read alone. A pause, which unlike a long command delays the return of `poll()`, now counts as a stall of the broker.

**Fifth attempt.** A station that waited for a stalled daemon still let a close that was read alone pass, and refused an open that followed the response to a close.
The two look alike, so the station now makes them differ: it distrusts every close after a stall, and holds the responses until the backlog has ended.
An independent test showed that a slow close is a second stall, which extends that backlog. A response now waits for every stall that began in it.

**Limits.** A stall below 0.3 s is not detected. A backlog that takes the broker
longer than twice the stall, or than 2 s, is dated too late.

**Cost.** A new open in that time counts as delayed, and is refused if its valve has had a close or a cancel since the stall
began. So is one that has waited behind a close of its valve in a busy station. So is a cancel that follows the response to a slow close or cancel within 0.2 s; it has nothing to withdraw. Responses in a backlog wait for about 2 s. An idle connection carries 10 probes a second instead of 2: by their size with TCP/IP headers, about 150 MB a day.

**Test.** The tests of a paused broker in `tests/blackbox/station/test_delayed_commands.py`.

**Resolved** for an open with `if_version`, which every client of ours sends: the close invalidates the version, whatever the stall
(`test_conditional_open_does_not_overtake_a_close_in_a_very_short_stall`). An open without one remains indistinguishable from "close, then open". It is
listed after the close, and ends with its duration (`test_unconditional_open_that_a_close_has_overtaken_is_shown_and_ends`). Refusing every MQTT open that follows a
close of another interface by less than a probe interval was considered again. It would refuse that ordinary sequence, and still miss two publishers of one broker.
