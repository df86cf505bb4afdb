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

## A district's largest cells

**Problem.** In `district_100000`, the pumps with 4,600 to 4,800 controllers had a reading p99 of 90 to 180 s. Each of those three cells was run alone, with positions drawn in its
own outline (`gfsk-1m`, 15% loss, 160 readings a second, up to 43 hops). The p99 was 15.9, 10.3 and 22.3 s, and the cold start ended after about 100 s. So most of the district's delay
came from outside, on top of a cell that was already saturated. All figures are single runs of seed 1 unless stated; repeated runs of nearly equal code differ by about 1 s.

### Where the air went

A trace of every transmit request and packet hop in cell 1, from 20 to 80 s of traffic, and afterwards from 30 to 75 s:

| Hops a second | Before | After the first two changes below |
| --- | --- | --- |
| Readings, copies included | 4,851 | 4,154 |
| Probes | 3,415 | 176 |
| Route checks, their replies and refusals | 5,027 | 1,238 |
| Keepalives, control segments and commands | 417 | 292 |

Within 600 m of the pump, 76% of the transmit requests were for packets, 14% for receipts and 9% for link statuses. A third of the requests for packets succeeded, half got no answer, and a sixth were
cancelled to join a burst. The first attempts at a sample, in a field of 1,100 nodes with the same load:

| Outcome | Share |
| --- | --- |
| Answered | 53% |
| A loss burst | 12% |
| The strobe or its answer was destroyed by interference or a weak signal | 12% |
| The receiver was locked on to another frame | 9% |
| It was asleep, probably because a busy carrier had delayed the strobe | 6% |
| It was on a data channel, or transmitting | 6% |

**The limit.** A full frame with its acknowledgement takes 2.37 ms, so the pump could take 420 readings a second and a relay 210, or 180 with a loss of 15%. The best relay carried 117, and
queues grew from about 60. A pump has two to four good neighbours on its loaded side, so 160 a second fit only if they share the load and nothing is sent twice.

### Causes

1. **Receipts took 0.35 s a hop.** They have one reverse path, and backed off 92 ms more for each failure, [to save charge](relay-current.md). At 40 hops they took 18 s, against a timeout of 14 s.
   Nine in ten distant readings were repeated. The retries drew salts, which lengthen paths, and one unanswered packet starts a route check at each of its relays.
2. **A new sequence number removed the alternates.** It spreads at one hop per beacon, but the answer to a route request carries it along one path at once. Every other neighbour of those relays is then unfeasible.
   In 45% of the choices of a next hop, one neighbour was feasible although five or six were nearer to the pump. That sample overweights packets that wait. It probably also explains the "one or two chains" to a standby above.
3. **A backlog waited out each loss burst.** At 60 packets a second, any stall of 100 ms is a backlog, which ruled out the alternates.
4. **The receiver of a burst slept before the next one.** The sender assumed 2 to 4 ms, but needs 5 ms to seal 8 frames.

### Changes

Each row includes those above it. The failover is seed 5 of `pump_failure`, with the failure at 30 s and 200 s of traffic.

| Change | p99 of cell 1; cell 3, s | Failover: slowest reading, s | Readings a second at the standby, 70 to 90 s after the failure |
| --- | --- | --- | --- |
| None | 15.9; 22.3 | 113 in the earlier run | |
| Receipts back off like packets, and the timeout covers them | 6.7; 5.4 | 106 | 283 |
| A node keeps its number until its alternates have the new one, and a busy relay requests it from them | 6.3; 6.1 | 85 | 313 |
| Alternates and detours unless the queue or channel is saturated, and a longer wait after a burst (not kept in this form) | 5.7 without the wait; 5.4 | 67 | 372 |
| Instead: alternates after two failures, no detours, and a wait of 16 ms more (kept) | **5.6; 4.6**, and 3.7 in cell 2 | Not run | |

The first three rows used a slightly different floor for the timeout. On four runs of 1,100 nodes, the alternates alone took the p99 from 5.1, 5.2, 7.1 and 4.0 s to 3.6, 3.1, 4.1 and 4.0 s. Allowing every alternate gave 3.4, 4.8, 4.0 and 3.9 s.
The wait after a burst alone gave 4.0 and 6.5 s against 5.0 and 30 s, which two runs cannot tell from noise.

`long_pump_outage` clears in **171 s** instead of 197 (goal 150). **`cold_start_13333` is worse**: a reading p99 of 10.3 s instead of 5.5 (goal 5). That is one run against the earlier entry's figure, and was not traced.
Its pump takes 445 readings a second, so more alternates and more frames of receipts may cost air that it lacks.

On 3,333 nodes in steady state, seeds 201 and 202, the median current stays at 0.096 mA. The p99 was 0.361 and 0.383 mA before, 0.365 and 0.364 with the
first change, and 0.376 and 0.377 with the fourth row.

| Set aside | Result |
| --- | --- |
| Half the extra backoff of receipts | 9.3 s instead of 6.3 |
| No extra backoff only at busy relays | 12.4 s instead of 7.6, but that run also had wider alternates and longer holds |
| Packets do not join a partial burst | 7.3 s instead of 5.9 on 1,100 nodes |
| Busy relays stay awake, or take 8 samples; longer strobes; a cost for weak links; longer failure backoffs; no contention on a saturated channel | Within the noise of two runs each |

**The wrong guess** was that medium access limited the cell. No change of it was worth more than the noise while two thirds of the hops were caused by timeouts.

### What remains

- **With a rotation**, the p99 is 9.0 s in cell 1 and 10.8 s in cell 3, and the lockout takes 11 and 20 s. The short timeouts after a state change repeat about 1,400 readings within 10 s.
  [A timeout that follows a long route's round trip](air-around-a-pump.patch) gave 8.4 and 11.2 s, with lockouts after 11 and 16 s, and was not kept.
  In cell 1, five readings took 31 to 41 s; those that I looked at were sent just before the rotation. The earlier code was not run with a rotation, so the longer timeout may be a cause.
  The other suspect is the beacon interval of 8 s after a state change: at 23 ms of strobes each, those take about 12% of the control channel (computed).
- Distant controllers take 43 hops where the route costs about 33, at 80 to 90 ms each. Four in ten first attempts fail, mostly on the control channel.
- A few spurious timeouts still cause a quarter as many hops as the readings do: 15 retries started 230 route checks. They are probably first timeouts that count as a relapse, after a salt from the cold start.
- A failover of such a cell needs 160 readings a second and its backlog through a neighbouring cell. That was not run.
- The overload seeds 188 and 252 still fail, with 455 and 658 late messages.
