# Forwarding under backlog and faults

## Problem

At `de87254`, 166 of 2,000 random scenarios failed, 159 of them because messages arrived late. Traces
showed backlogs that drained slowly through chains of relays, commands that circled, and links that a
busy neighbourhood declared dead. [Congestion](congestion.md) has the earlier design.

## First rework (`6372c9f`, `a723310`)

Failing seeds of 10001 to 12000 fell from 168 to 100 with per-flow backpressure, additive backoffs and
suspect links, and to 24 with the rest. Seeds 20001 to 22000, which were not used for tuning, had 25.

| Option, on 191 seeds that had failed | Failures with, without | Kept |
| --- | --- | --- |
| Both ends of a link stay awake during a backlog | 60, 124 | Yes |
| Confirmations, and a copy after each timeout | 60, 55 | No: the copies fed the congestion that delayed the confirmation |
| Confirmations only after a gap in the counters, and a query after a timeout | 25, 36 | Yes |
| Searches and per-origin serials instead of path updates, with the timer changes | 25, 63 | Yes: with several pumps, updates made loops |
| Distrusting link acknowledgements after any frame of a revoked node | Worse | No |
| More queue entries for discardable packets | Worse | No |

On one cell of 3,333 nodes (median / worst seed), the backlog of a pump outage cleared in 52 / 60 s
instead of 95 / 132 s, and the synchronized p99 fell from 22 to 12 s. Duplicate fingerprints of 22
bits lost packets, so they have 32.

| Load penalty in the choice of a next hop, low power | p99 current, mA: median / worst seed |
| --- | --- |
| For every relay | 0.405 / 0.44 |
| None | 0.403 / 0.429 |
| At most one transmission | 0.351 / 0.39 |
| Only for relays below 8 packets a second (kept) | 0.340 / 0.353 |

A relay above that rate needs a solar panel in any case. Steering packets away from it made its
neighbours need one too.

## Method for the rest

With 0.6% of the seeds failing, one run per option showed only noise: any change made about 40% of the
failing seeds pass, and others fail. Two things gave a signal.

- A private build with deadlines of 22, 40 and 75 s instead of 30, 60 and 120 s. It failed 125 of 6,000
  seeds, and so showed the near misses.
- Factorial runs: 1,300 to 4,000 runs on 65 to 102 of those seeds, each with a random level of every option,
  and a regression with one term per seed. The effect is the change of log(1 + late messages), with a
  standard error of about 0.04.

| Option | Effect | Decision |
| --- | --- | --- |
| A reverse path ignores packets up to 3 serials behind, not 16 | -0.20 | Kept. With 0 it was -0.15. |
| Each flow is refused at its share of the queue | -0.15 to -0.24 | Kept; see below |
| At most 4 downward packets per relay, not 2 | -0.14 | Kept; 12 gave -0.10 |
| A backlog starts at 2 packets, not 6 | -0.27 | Not kept: the p99 current rose by 85% |
| The same, for 10 s after any backlog | -0.13 | The current rose by 13%, so only a delayed backlog starts it |
| Backoff that grows with failures on several links | +0.16 | Removed. With the channel meter, 46 and 42 of 4,000 seeds failed without and with a small one. |
| Discarding retries after 2 reply timeouts in the queue, not 6 | -0.11 | Kept |
| A control segment answers a probe | -0.01, and -0.09 in a second run | Kept |
| The refusal backoff stops growing after 12 refusals, not 32 | -0.08 | Kept |
| Routes avoid a link that stays mismatched | -0.05 | Kept: it is the only way around a full disk |
| A link is suspect after 3 s, not 1 s | -0.09 | Not kept: a dead relay stopped traffic three times as long |
| Detours after 6 failures, not 3 | -0.06 | Not kept: the reading p99 rose by 30% |
| Discarding retries while commands are queued | +0.17 | No |
| Priority channel access for a pump | +0.08 | No |
| More call attempts, longer call backoffs, other retransmission limits, receipt delays and hello timeouts | Within the error | No |

**The wrong guess.** 72% of the calls in a saturated field got no answer, so we expected gains from
spacing them. There were none, and one attempt instead of four was much worse. Waiting cost more than
calling.

**Two-way gridlock.** In seed 575 the pump held 57 packets and was refused 826 times a minute, while
only 3 packets a second reached it. A relay refused every flow that it held once it had 12 packets. One
direction filled the queue, and the other moved one burst at a time. With shares, the reading p99 of
that seed fell from 338 s to 69 s, and to 52 s with the shorter refusal backoff.

## Overload

`overload` offers 111 readings a second on `oqpsk-250k`, where a pump receives about 55 once all sessions
are open. They never are: the pump receives 80 hellos a second and gets 4 to 8 replies out, because its
neighbours are always calling or being called. The readings' share of the air therefore varies with the
mix of hellos, requests and retries. 12 seeds each:

| Option | Readings a second: median / worst | Last 30 s over the best 30 s, % |
| --- | --- | --- |
| None | 31 / 24 | 89 / 72 |
| Priority channel access for the pump | 24 / 12 | 91 / 76 |
| The same for every downward frame | 22 / 12 | 96 / 68 |
| The pump refuses readings while its replies wait | 4 / 1 | 84 / 9 |
| Queue room reserved for downward packets | 28 / 22 | 92 / 75 |
| All of these | 33 / 22 | 95 / 84 |
| Hellos spread over 110 s instead of 30 s | 27 / 20 | 87 / 62 |

None reaches 90% on the worst seed. Priority access made other scenarios worse, and was dropped. Not
tried: a reply in the same visit as the frame that it answers, which would need no call.
[Overload](overload.md) has the causes that were found later.

## Searches

96 seeds each of `relay_killed` and `relay_revoked`, shortened. Budgets of 96, 192 and 384 copies left 6,
8 and 7 runs in which one command took over 4 s, so the budget stayed at 96. In the traced runs the lost
relay was the only short way to a part of the field, and the command waited for the controller's next reading.

## Bugs

| Bug | Found by | Fix |
| --- | --- | --- |
| A pump whose first hop was revoked sent no command until the next reading. | `relay_revoked`: 11 s on the median seed | It searches while it has any entry for the controller. |
| A repeated search chose the same targets. | `full_load_gfsk_1m`: 18 s | The targets are random. |
| A restarted node's radio acknowledged frames of a session that it had lost, so a route through it survived for 40 s. | `routing_loop`, seeds 5493 and 2936 | Such traffic demands a handshake, and a used link is queried after 20 s of silence. |
| After a restart or a forgery, up to 16 packets looked outdated, and their answers took a dead path. | Seeds 529, 1809 and 4438 with the shorter deadlines | The limit is 3. |
| A restarted pump never advertised. It waited for a status, but its neighbours had caught up with it and sent traffic instead. | `eventual_delivery`, seed 546 | Traffic under the current key counts. |
| Routes stayed on a neighbour that could not store an order. | Seed 3236 with the shorter deadlines | A link that stays mismatched costs 18 more. |
| A pump could not open segments of a revocation state that it had skipped. | Seed 1513 | The controller sends them again. The first fix did so at every change, 18 packets for 4 readings. |
| One discarded keepalive kept a restarted pump from sending commands for 50 s more. | Seeds 195 and 2528 with the shorter deadlines | Keepalives that fit the pump's capacity are not discardable. |
| An order that revoked 12% of a strip broke each reverse path about 15 times. | Seed 956 | Idle controllers send a keepalive after a large order. |
| A detour without a link to its target returned the command, which was dropped as a duplicate. Each retry did the same. | `OneOrderOf1000IdsOnDenseStrip` | A returned command is queued again, and that detour is not chosen again. |
