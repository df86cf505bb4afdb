# Congestion and recovery

## Problem

Past a pump's capacity, throughput collapsed and stayed low after the load ended. On `66f4027`, a
low-power pump that had been down for 60 s received 4 readings a second 270 s after its restart.

Every figure is one run of seed 1. Link and routing code changed between the tables, so compare
only the rows of one table.

## Changes one at a time

1,000 nodes, each saturating the pump for a short time. Cells are reading latency p99 / max in seconds.

- A: `gfsk-2m`, always on, a reading every 2 s for 16 s.
- B: `gfsk-2m`, low power, every 4 s for 24 s.
- C: `oqpsk-250k`, always on, every 9 s for 54 s.

| Variant | A | B | C |
| --- | --- | --- | --- |
| Unchanged | 15 / 33 | 25 / 57 | 127 / 209 |
| T: timers wait for a blocked local queue, and one slow round trip does not raise their limit | 17 / 39 | 27 / 58 | 132 / 186 |
| T, link failure timeout x 4 | 13 / 18 | 25 / 44 | 118 / 196 |
| T, link failure timeout x 20, queue timeout x 8 | 13 / 21 | 23 / 27 | 149 / 170 |
| T, a relay with a backlog stays awake | | 18 / 50 | |
| T, pause after a refusal, reset by a success | 23 / 28 | 36 / 73 | 128 / 180 |
| T, pause after any failure, halved by a success and applied to every burst | 605 undelivered | 1,068 undelivered | 130 undelivered |

The first guess was that calls from blocked nodes limit throughput, and that rate control like TCP's
would raise it. It was wrong: every form of pacing lowered throughput in A. The main cause was busy
relays being declared dead. The longer timeouts took A's `no_route` drops from 979 to 0. T alone
gained nothing measurable here.

The mildest pause was kept for large fields. In three synchronized bursts of 3,333 nodes it cut packet
frames from 642,000 to 500,000 and the slowest command from 20 s to 0.4 s; the hello spread also
differed, 30 s against 20 s. Staying awake was not kept, because its battery cost was not studied.

Extending the link timeout after any one refusal was a mistake: a dead relay causes refusals too, and
`relay_killed` took 20.7 s. Crediting each refusal with 0.5 s gave 1.8 s, but 10.5 s on a later commit.
There, seeds 1 to 3 gave 10.5, 0.4 and 3.4 s. Requiring 5 s of credit first gave 1.4, 0.4 and 7.5 s; it was
not tried under saturation and was not kept.

Not measured by themselves: shedding probes, receipts in bursts, the initial window of 8, the timeout
limit of 15 s, and the keepalive after a lost route.

## Hello spread

3,333 nodes, `gfsk-2m`, always on: all sessions were open after 51 s with a spread of 40 s (and a
shorter data timeout), and after 40 s with 30 s, which was chosen. A controller cannot tell a long
strip from a filled field, so strips get the same spread. On a low-power strip of 440 nodes
(`--random 195`) the median latency rose from 7 s to 42 s; the shorter spread and timeouts are suspected.

## Result

| Scenario | `66f4027` | `2b5a848` |
| --- | --- | --- |
| `double_load`, p99 | 0.22 s | 0.18 s |
| `full_load_gfsk_1m`, p99 | 0.60 s | 0.19 s |
| `pump_outage`, backlog cleared | 104 s | 96 s |
| The same in low power | not in 270 s | 145 s |
| `relay_revoked`, flow restored | 3.6 s | 0.8 s |
| `relay_killed`, flow restored | 3.6 s | 10.5 s |
| `synchronized`, late messages | 24 | 1 |
| The same in low power | 2,893 | 0 |
| `split_and_heal`, backlog cleared after the heal | 181 s | 53 s |
| `overload`, readings a second | 11 in the first 300 s | 32 at the peak, then 21 |

`overload` delivers 99% of its readings within 698 s and the last after 1,218 s. The cause of that
tail has not been traced.

## Restored disks

- A skipped corrupt reading was acknowledged after a restore. The pump now stores each stream's begin.
- Two histories leave identical disks: a backup whose queued stream is older than the pump's last
  message, and a replacement disk that queued a newer one and restarted. Delivering reorders the first,
  so both now fail explicitly. This reverses the choice in [transport](transport.md).
- The first version only answered that such a stream was closed. 5 of 12,000 random seeds then reordered;
  in the one traced, the same backup was restored again. The pump now closes the stream durably, and all
  12,000 pass.
- A write that fails but reaches the flash, followed by power loss before any other write, leaves the
  same disk as a successful one. No protocol can withhold that refused message.
