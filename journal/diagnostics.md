# Reports, gaps and clones

A pump knew only when it had last heard a controller. The facts that explain a silence must arrive before
it, from 3,333 controllers whose readings leave no spare byte.

## When to report

| Option | Extra upward packets at full load, by calculation |
| --- | --- |
| One byte of the report in each reading's header, in turn | None, but the send time needs those bits, and a next hop would tear across three readings |
| Every 15 minutes | 3.3% always |
| On each change of next hop, at most once a minute | Up to 50%, just when routes converge after a fault |
| On change, checked every 20 s x (route cost)² up to 20 minutes, and every 2 hours | 0.4% with stable routes, about 4% if every route always changes. Chosen. |

We simulated cac91bb and its parent with one pump, 3,333 controllers at full load and 5% loss, for 2,400 s.
The cost of reports and send times together is below the noise between runs.

| Seed | Median current, mA: before, after | p99 | Frames |
| --- | --- | --- | --- |
| 71 | 0.1659, 0.1656 | 0.320, 0.316 | +0.14% |
| 72 | 0.1657, 0.1653 | 0.317, 0.314 | -0.76% |
| 73 | 0.1655, 0.1656 | 0.325, 0.326 | +0.16% |

These runs end before the first 2-hour refresh, which adds one short packet to 240 readings.

## Restart count

Counting sessions at the pump misses restarts without contact, which is what a failing battery causes. We
first put the count in the inbox checkpoint. That wrote up to 140 bytes a boot into the log that also remembers
valve request ids, and `ValveTest.ControllerRemembersTheLast16Requests` failed. It is now a record of 8 bytes.

## Refill and gaps

A status for a command reset the keepalive timer, but was not bound to a message id, so a restored pump
that commanded a controller every 20 s never showed what it lacked. A separate timer would have cost a
keepalive a minute. Instead, the status now is a keepalive with a payload.

A pump alone cannot tell a gap from a restored controller disk or a controller that another pump has served:
all three skip sequence numbers. So the request says whether the controller still has the previous message.

## Clones

A new boot id alone is a restart, and a lower boot count is a restored disk. Only the return of a replaced
boot proves two devices. It needs a confirmed handshake, so a replayed hello cannot raise the alarm.
