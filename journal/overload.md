# One overloaded pump

## Problem

`overload` offers 111 readings a second on `oqpsk-250k`. At `4645989` the pump received about 36, and
only 1,400 of 3,333 sessions were open when the readings began. [Forwarding](forwarding.md#overload) has
the earlier attempts.

## Causes

Counters by segment type and by distance from the pump showed four.

- **The pump could not transmit.** Each busy carrier doubled its backoff window, up to 1,024 slots, and
  each visit drew the backoff again. A request took 100 to 350 ms, so it sent 4 to 8 bursts a second.
  Later, one beacon was seen to hold its transmitter for seconds in the same way.
- **Polls filled the control channel.** Nodes 3 and 4 hops out made 400 requests a second, of which 55
  succeeded, because one accepted burst reset the refusal backoff.
- **Refused packets took longer paths** through the same air.
- **Overtaking looked like loss.** Paths of one origin differ by 30 s and more, so controllers resent 15
  to 24 messages a second. The pump answered each copy, and each probe, with a routed control segment.

## Options

Single runs, with a noise of about 3 readings a second. "Open" counts sessions when the readings begin,
and the rate is that of the last 120 s. Main changed between the tables.

| Seed 1, cumulative | Open | Readings a second |
| --- | --- | --- |
| Before | 1,438 | not measured |
| The pump's window is at most 8 slots | 2,169 | not measured |
| Downward frames, at most 16 | 2,169 | 46 |
| Longer refusal backoff | 2,752 | 49 |
| Pump at 2 slots, 12 attempts for it, downward and on the last hop; narrow alternates; downward share of 8 | 2,811 | 51 |
| Probes answered by receipts; no resend after overtaking; only on a congested channel | 2,803 | 57 |

| Seed 3, each added alone to the channel priority | Open | Readings a second |
| --- | --- | --- |
| Nothing | 1,871 | 31 |
| An accepted burst lowers the refusal count by 2 | 2,089 | 38 |
| The same, with a limit of 20 instead of 12 | 2,179 | 34 |
| Alternates add at most half a transmission | 2,167 | 40 |
| A downward flow gets 8 queue entries, not 4 | 1,968 | 34 |
| All, with the transport changes | 2,444 | 50 |

| Rejected | Result |
| --- | --- |
| Priority on the last hop, with the pump at up to 32 slots | 986 sessions: the pump's neighbours silence it |
| One attempt for upward calls | 9 readings a second in the first 30 s, against 32 |
| Hellos spread over 83 s | The same 46 a second, and idle controllers get commands later |
| An end-to-end window of 1 after a timeout | No gain: probes take the queue entries instead |
| The shortest backoff for the first refusal after a burst | 2,128 sessions against 2,774 |
| The pump's priority only while its channel meter reads congested | The channel is usually clear when a visit ends, so its window now never doubles |
| Priority for a pump in a crowd | No difference on 18 runs of overloaded yards |

**The wrong guess** was that duplicate hellos needed their own mechanism. They are a symptom: once
replies leave the pump, they fall from about 45 to 5 a second. A reply in the same visit and admission
by the pump were therefore not built.

## Result

Seeds 701 to 710, median / worst. Other changes to main lie between the two commits.

| | `4645989` | `f443058` |
| --- | --- | --- |
| Readings a second in the last 30 s | 36 / 28 | 52 / 46 |
| As a share of the best 30 s, % | 92 / 88 | 89 / 77 |
| Last adoption, s | 3.1 / 8.9 | 2.3 / 4.6 |

All readings arrived at `f443058`, the last after 283 to 404 s. **The target of 90% is missed, and the
share fell.** Handshakes used to depress the early windows; now the peak is 49 to 70 a second. In the
runs that were traced, the pump still received about 59 new readings a second at the end, but 10 of them
waited in reorder buffers for a predecessor in a slower queue. The scenario also revokes the node nearest
to the field's centre, beside the pump, after 60 s.

On `gfsk-2m`, 444 readings a second for 90 s (seed 701) gave 373 a second in the last 15 s before, and
430 after.

## A factorial run

768 runs on seeds 701 to 724 at `70daacf`, each with a random level of every option. The standard errors
are 0.3 points and 0.2 readings a second.

| Option | Share of the peak, points | Readings a second in the last 30 s |
| --- | --- | --- |
| An upward flow gets 4 queue entries, not 8 | +7.2 | -15.9 |
| An end-to-end window of 1 after a timeout | +1.0 | +0.5 |
| Retries are promoted after 6 timeouts, not 2 | +0.6 | +3.6 |
| Under congestion, an origin waits for its preferred next hop | +0.4 | -0.7 |
| A refusal backoff of up to 30 steps, not 20 | -0.2 | -1.6 |
| Without the two changes for overtaken messages | -0.5, -0.9 | -0.8, -0.7 |

The first option would meet the target on most seeds by lowering the peak by 20 readings a second, so
it was rejected. The next two, tried together at a promotion after 4 timeouts, failed
`FlowsOfTwoPumpsDoNotBlockEachOther` and `CongestionPostponesRetransmissionsForABoundedTime`.

## Several pumps

Round-robin service of flows, and a refusal backoff and an own-packet limit per flow, took the failing
runs of 15 seeds with a starved pump from 25 to 17 of 30. Alone, on 14 runs, they changed the mean
log(1 + late messages) from 3.8 to 2.9, 3.7 and 3.7. Serving undelayed flows first, one attempt for
refused flows, and an end-to-end window of 4 were worse. See [shared overload](shared-overload.md).
