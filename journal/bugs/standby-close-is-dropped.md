# A close at a standby is dropped when the controller returns first

**Found by** an independent test on real processes. **Fixed;** `FailoverTest` and `test_failover.py` cover it and the two related faults below.

A valve was open, its pump was killed, and the controller failed over. The standby accepted a close while the controller was paused. The standby was then paused for 37 s,
during which the pump and the controller returned. The valve stayed open, which its own pump showed. The standby raised no alarm, and refused `valve status` because the
controller belongs to another pump. The command's state, `unknown`, became visible only at the next failover.

**Cause.** The controller ends its session with the standby when its owner has caught up, and a standby lists a controller only until then.

## Delivery

| Option | Result |
| --- | --- |
| The controller keeps the session until the standby confirms that it holds no close | Set aside. A restart of the controller forgets the obligation, and the one secondary session may be needed for the other standby. |
| The standby repeats the close, and that segment requests a new secondary session | Chosen. It needs no new segment and nothing durable at the controller, and costs no airtime unless a close is queued. |

The cost is that a stolen, unrevoked standby can close its neighbours' valves at any time, and not only after 45 s of jamming. It still opens none.
A pump that is no standby gets a status that refuses it, so its close ends as `unknown`. After 24 hours, which no earlier opening outlasts, the standby gives up. Both raise `close_unconfirmed`.

**A failure on the way.** The prolonged exchange first kept sending inventory pages, and each answer restarted its timeout. It then never ended, and blocked the refill of another pump (`RandomReadingTest`, seed 61).

**The same loss by another cause.** A standby that lost its disk during a failover lost its closes too. The controller now compares its disk generation, as it does the owner's.

## A standby showed `closed` after the owner's open

The fault campaign had allowed that for 130 s. Without the allowance, its first seed failed.

| Option | Result |
| --- | --- |
| A lease: the controller refuses opens while a standby may show `closed` | Set aside, not built. Only a round trip bounds the age of evidence, so a lease of 130 s needs 26 queries a second for 3,333 controllers, at a pump with twice its load. An unreachable standby would also delay the owner's opens. |
| A standby shows `unknown`, with `observed_position` and its time | Chosen. The close's state `applied` is the confirmation. `closes_us` is `null` for the same reason: the owner can prolong an opening. |

## A program undid a standby's close

A program saw such a close only as the end of one of its own openings. It missed a close of a valve that was closed then, or that another run had opened.

| Option | Result |
| --- | --- |
| The owner stores the standby's close as a command | Set aside. A late report would follow a newer open in the history, and the pump would close that valve. |
| The controller stores who closed last | Set aside. It changes a released flash format, and its log of reports already has that. |
| Each open names the run's start, and is bound to a version only if no other pump has moved the valve since | Chosen. The status's barrier answers for this boot, and the reports for earlier ones; compare-and-set covers the time after the status. Only an open after a restart within the run waits for reports. |

A controller that loses its disk, or the write, between the close and its report leaves no evidence of that close.

## Two lost disks that first counted as limits

An independent test found a fix for both.

| Case | Fix |
| --- | --- |
| The standby loses its disk, with the close, after the controller has left it without a last exchange | The controller keeps that standby's disk generation, and repeats the exchange until it completes. Another generation closes the valve. It cannot tell when the standby stopped accepting closes, so that also ends a later opening. |
| The controller loses its disk, with the report of a standby's close, during a program's run | After a first page without an earlier session, the owner cancels that run's opens, and the valve is `missed`. The first version called it `overridden`, which raises no alarm. A disk that is rolled back to a time within the failover still looks like a restart. |
