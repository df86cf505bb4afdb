# The air around a pump

**Problem.** At `baf11e8c`, `cold_start_13333` had a reading p99 of 95 s, and the readings of a failed pump could miss their 120 s. Traces counted every segment by type at its origin, at each hop and at the pump.

## Rooflines

| Resource | Limit | Measured |
| --- | --- | --- |
| A pump's CPU, hellos a second | 151 at five public-key operations, and 188 at four | 120, then 135 to 170 |
| A pump's radio on `gfsk-2m`, readings a second | 750 in bursts of 8, without any downlink | 590 |
| One relay, which receives and sends each packet | 420 on `gfsk-2m`, 220 on `gfsk-1m` | 150; 90 at 15% loss |

So a relay saturates long before the pump does. A dead pump's controllers all arrive from one side, on one or two chains of relays, while the standby's radio is half idle.

Each boot cost six packets and a receipt: a hello, a reply, a page, and then a report with its confirmation, because the first battery level counted as a change. If a reading was waiting, a control segment replaced the receipt.
A slow hello deferred its page by up to a minute, which moved 6,000 pages to the start of the traffic.

## Changes

| Change | Gain |
| --- | --- |
| The answer to a page confirms its report, and can be a receipt. No page is deferred. One ephemeral key serves 64 hellos. | Measured together, on 6,667 nodes with half the warm-up and reading interval: the pages end after 60 s instead of 100, and the p99 falls from 33 to 12 s. |
| A backlog passes a next hop that refuses it | 1,000 nodes that overload a pump at the edge, at 1 Mbit/s and 15% loss: 25,243 readings instead of 20,668 in 3 seeds. At 460 readings a second on `gfsk-2m`, a first version took the worst p99 of 3 seeds from 7.6 to 3.0 s. |
| Those, and pacing to a standby by the queueing delay, and no inventory requests to its guests | One of two pumps of 3,333 nodes fails at 1 Mbit/s and 15% loss: 183 readings later than 120 s instead of 455. That run sent one message at a time, and had a shorter warm-up than its baseline. |
| The handshake starts after a third of the timeout, and only a queueing path gets one message at a time | 18 instead of 183 |

Each is one seed unless stated. The old pacing stopped at a backlog of 5, just when the path was slowest. The probes then rose to 90 a second, and the standby's own readings took 98 s.

## Set aside

| Option | Result |
| --- | --- |
| Any alternate within 3 transmissions during a backlog | 6,513 readings instead of 9,186. A failed strobe usually means a busy receiver, and packets then circled the pump. |
| 12 attempts for a burst; fixed backoff windows; no drain cost in a backlog | +7%; -1% and -2%; -6%, all within the noise |
| Refusals from 40 or 24 packets | Within the noise |
| No retry before 1.5 round trips on a queueing path | A quarter of the probes, and the slowest reading of a shortened outage 6 s sooner. Not tested against losses on slow strips. Towards a standby alone, seed 5 of `pump_failure` took 110 instead of 113 s, and the standby's own readings 39 instead of 29 s. |
| The pump queues hellos and grants each a waiting time | Not built. Its CPU is busy throughout either way, so that would only clear the air earlier. |

**Wrong guesses.** The confirmed report looked like pure waste, but its answer gave the clock origin to controllers with a slow handshake. Without it, the 8 slowest controllers of a failover
each sent three pages to date their readings. A standby's copies now wait for no such page, and the controller asks for its origin at the next periodic check. Asking with the first keepalive put
170 control segments a second just before the traffic of the cold start.

A valve campaign found a standby that had lost its record and solicited the controller for ever. Answering every solicitation of a standby also failed the messages that wait there
for a new identity file, which four black-box tests forbid. The pump now asks for the exchange only if it holds a close and no open.
At first a queued message prevented that too, so a close beside it never got an outcome, against V4 (`InvariantsHoldWithFailover`, seed 14201980). Such a message now fails with the close.

The 260 s of [the earlier entry](shared-overload.md) did not recur on seed 1 of `pump_failure`: `baf11e8c` took 103 s there.

## Result

| Scenario | Before | After | Target |
| --- | --- | --- | --- |
| `pump_failure`, the slowest reading in the 160 s after the failure; seeds 1, 3 and 5, with the [withdrawal](route-withdrawal.md) | 103 s (seed 1) | 85, 93 and 113 s | 120 s |
| `cold_start_13333`, reading p99; seed 1 | 95 s | **5.5 s** | 5 s |
| `long_pump_outage`, backlog; seed 1 | 192 s | **197 s** | 150 s |

- **Seed 5 misses the target later on.** In a run through the pump's return, 12 of 88,851 readings were late, the slowest after 175 s; none was lost. Two traced controllers waited 74 and 105 s between two readings, one of them for a receipt.
  With one message at a time, a lost receipt stops the backlog.
- In the failover, the standby's own slowest reading took 10, 28 and 29 s, close to its deadline of 30 s. Receipts for the guests can take over 20 s, so probes are up to 45% of their packets. That was not traced.
  Before the withdrawal, and with the [early refusal](shared-overload.md) that was not kept, seed 3 had taken 181 s.
- The handshakes of the cold start end after 110 s. What remains is 150 keepalives a second at the start of the traffic, beside 444 readings at a pump that takes 590.
- After the outage, the pump takes 590 readings a second for 110 s, which would just meet the target. But 10 s pass before that with one probe per controller, and the rate then falls for 60 s.
  My guess is that the subtrees behind the busiest relays finish last; an equal share for each of the pump's neighbours would cause that.
- 5,000 controllers at 1 Mbit/s offer 167 readings a second, and a chain of relays carries 90. `district_tenth_year` was not run, and by this count needs both standbys and two chains to each.
