# Recovery from outages, attacks and overload

It continues [one congestion control](congestion-control.md). Cells are median / worst, on seeds from 2001.
Other layers changed between the tables, and one outage run varies by about 10 s.

## The single crossing

A chain relay receives and sends each packet: 2.4 ms for a full frame, so at most 410 a second. The
funnel before the chain passes about 280 of mixed sizes. The readings need only 83.

| Where the time went | Change | Reading p99 | Command p99 |
| --- | --- | --- | --- |
| | None, 10 other seeds | 3.6 / 15.9 s | 13.9 / 21.2 s |
| Each chain relay had 3,584 reverse paths for 5,000 controllers | A default neighbour per set, 10 seeds | 3.6 / 8.8 s | 3.9 / 6.2 s |
| A keepalive after 48 to 60 s preceded every reading, which doubled the packets | 61 to 67 s; first 100 s of 4 seeds | 2.2 / 2.9 s | 5.1 / 5.1 s |
| A strobe per 4 small packets | Bursts of 8; the same runs | 2.2 / 2.9 s | 3.9 / 3.9 s |

The longer keepalive interval was a mistake: an idle controller behind restarted relays then missed the
60 s allowed for a repair (`--random 770299`). Only a controller that expects a reading now waits that long.
The last two rows also kept the sender of a backlog awake, which was dropped (below). A table of 5,120
entries would cost 6 KiB instead of 0.5, and fail at the next size; it was not run.

## The air around a pump

A frame with its acknowledgement takes 1.2 ms, a strobe exchange 0.45 ms, and receipts 4% of the
pump's time. With bursts of 8, the limit is 760 readings a second, which clears 66,600 beside 111 new
ones a second in 103 s. A restarted pump needs 5 s more for its links.

The pump took 550 a second. It was idle or contended for a fifth of the time, and 13% of the frames to it
were repeated. The wrong guess was weak links: the relays around it drew the same data channel, on which
nobody senses the carrier. With a reserved channel, 1 to 3% are repeated.

| Change, 4 or 5 seeds | Backlog before | After | Kept |
| --- | --- | --- | --- |
| Bursts of 8; of 16 (outage of 200 s) | 86 / 94 s | 77 / 86; 76 / 78 s | 8 |
| A smallest window of 2, with the loss detection below (the same) | 77 / 86 s | 68 / 73 s | Yes |
| Those two on the full outage | 213 / 244 s | 176 / 187 s | |
| A data channel for pumps | 176 / 187 s | 158 / 164 s | Yes |
| A random channel again after a failure | 159 / 170 s | 173 / 176 s | No |
| Controllers resume within 2 s, not 10 | 158 / 164 s | 154 / 156 s | Yes |
| The window returns to 8 in one step | 158 / 164 s | 155 / 162 s | Yes |
| A smallest window of 4; 3 tries per dwell; no drain cost in a backlog | 158 / 164 s | 167 / 178; 155 / 161; 163 / 166 s | No |
| The sender of a backlog stays awake: two sets of tuning seeds | 155 / 163; 170 / 175 s | 151 / 157; 159 / 166 s | |
| The same on links to the pump, 10 fresh seeds | 160 / 189 s | 160 / 181 s | No: the busiest relay went from 1.07 to 1.19 mA |
| The pump paces controllers that are 60; 180 s ahead of the slowest | 158 / 168; 170 / 175 s | 189 / 193; 169 / 183 s | No |
| Receipts held for 2 s; a window that returns to 20; one pump channel, not 3 | 158 / 168 s | 156 / 172; 157 / 178; 155 / 167 s | No |
| Alternates up to 1; 2 transmissions longer in a backlog | 159 / 176 s | 164 / 168; 159 / 165 s | No |
| A smallest window in proportion to the backlog | 159 / 176 s | 169 / 186 s | No |
| A probe before the backlog: empty disk; kept disk | 211 / 230; 152 / 178 s | 198 / 202; 164 / 180 s | Yes |

**The target of 150 s is missed.** The pump now takes 600 to 700 a second for about 100 s. Its neighbours
share that air equally, whatever lies behind them. The largest subtrees finish last, through a few
relays, at 350 to 500 a second in all. A share in proportion to the subtree was not tried.

With an empty disk, the pump also sends a reject, a handshake reply and a status to each controller.
While saturated, it sends about 145 packets a second. A receipt in place of the status was not tried.
Commands now go ahead of those packets, which took their p99 from 9.6 / 11.6 to 7.3 / 9.4 s.

The earlier trial of longer bursts had shown nothing, probably because windows of 1 could not fill them.
Two overloaded pumps on one reserved channel had a median latency of 6.7 s, and 4.8 s with three channels.

## Loss detection

Beside revoked thieves, a quarter of the receipts were lost. One timeout shrank the window to 1, so new
readings waited although each retry arrived. A real loss took a timeout, a probe and its answer, and
congested relays discarded the probes.

| `thieves_at_pump`: traffic flows, 6 to 16 seeds | Before | After | Kept |
| --- | --- | --- | --- |
| Every answer can prove a loss | 67 / 110 s | 65 / 100 s | Yes |
| Also no shrinking at a timeout, and each new message releases one | 65 / 100 s | 20 / 66 s | Yes |
| Undiscardable retries for 10 s after a state change | 9.8 / 67 s | 7.0 / 34 s | No: nothing beside the next row |
| A timer repeats an overtaken message | 9.8 / 67 s | 7.6 / 21 s | No |
| Overtaking by 0.7 s proves its loss, without that timer | 9.9 / 17.5 s | 9.3 / 19.5 s | Yes, as simpler |

Applied to all messages, the timer made 8% of an outage's readings arrive twice: there, 1 in 100,000
packets is lost, but alternates reorder by 10 s. So the strict rule applies only to messages from around
a path change, and the duplicates fell to 4%.

The timeout after a state change is 0.7 s, not 1.4 s, plus a quarter of the route estimate. On 3,333 nodes,
the slowest wait fell from 4.2 to 3.1 s after a revocation (12 seeds), and from 4.7 to 4.0 s after a mass
crash (24 seeds). It costs 1% more packets, and the crash's reading p99 rose from 1.09 to 1.18 s.

## Why the shared-overload tests flipped

Pacing sustained itself. A pump beside another paced its controllers once their readings were late, and
pacing kept them late. One transient decided between a latency of 2 s and one of 120 s. Now the pump that
suffers asks, and the pacing decays without requests.

| 51 random seeds with a light and an overloaded pump | Failing runs | Geometric mean of the median latency |
| --- | --- | --- |
| Pacing whenever another pump is near (one reserved channel) | 2 of 102 | 13.8 s |
| No pacing | 5 of 102 | 4.8 s |
| On request, with a half-life of 15; 30 (kept); 60 s | 2; 1; 1 of 51 | 7.0; 7.2; 7.7 s |

With 12 different jitters, each of the five tests' scenarios stayed at or below two thirds of its limit.
Without pacing, seed 252 failed with 2 of 6.

## Each rule switched off

The effect is on the logarithm of the worst ratio of latency to deadline. The standard error is 0.01 to 0.04
on 28 seeds that had failed, and 0.04 to 0.23 on 20 with shared overload. So most effects there are not significant.
Each kept rule has a unit test. For those of the transport, we checked that it fails without the rule.

| Without | Failed seeds | Shared overload | Elsewhere | Decision |
| --- | --- | --- | --- | --- |
| Discardable keepalives | 0.00 | 0.00 | `overload` p99 196 to 162 s, one seed | Deleted |
| Discards at congested relays | +0.02 | +0.19 | | Kept |
| A backlog lasts 10 s after a congestion | +0.05 | +0.03 | | Kept, with the earlier entry's gain |
| Pacing | 0.00 | +0.20 | Seed 252 | Kept |
| The window is repeated after a brief state | +0.05 | +0.23 | | Kept |
| Suspect messages | +0.03 | +0.10 | Thieves: worst 11 to 21 s | Kept |
| Short timeouts after a state change | +0.02 | 0.00 | Thieves: worst 11 to 20 s | Kept |
| Replies for a command go first | +0.03 | +0.16 | `pump_replaced` command p99 17 to 22 s | Kept |
| Distant handshakes yield for longer | -0.02 | +0.12 | Crossing: command p99 4.1 to 5.5 s | Kept |
| Idle sessions defer their request | -0.05 | -0.04 | The same: 4.1 / 4.5 to 1.8 / 8.0 s | Kept for the worst seed |
| Backoff of undiscardable retries | +0.03 | +0.10 | `overload` p99 225 s | Kept |
| The limit on optional statuses | -0.04 | -0.08 | `overload` p99 258 s; thieves 15 s | Kept on weak evidence |
| At most 3 repeats before probes | -0.02 | -0.10 | `overload` p99 215 s | Kept: it bounds an outage's airtime |
| Timers follow very long round trips | +0.02 | +0.05 | | Kept for the same reason |
| 4 round trips before a loss in queues | -0.02 | +0.02 | | Kept against an outage's duplicates, where it was not run alone |
| The delay-based window | +0.01 | +0.02 | | Kept, with the earlier entry's gain |

## Result

Seeds 3001 to 3010, with no violation. None of 300 fresh random seeds fails.

| Case | Before, seeds 601 to 610 | After | Target |
| --- | --- | --- | --- |
| `single_crossing_5000`: reading; command p99 | 3.6 / 15.9; 13.9 / 21.2 s | 2.1 / 4.3; 3.2 / 4.0 s | 5 |
| `long_pump_outage`: backlog; command p99 | 200 / 215; 9.9 / 13.2 s | **160 / 189**; 4.1 / 7.8 s | 150; 10 |
| The same with an empty disk | 258 / 301; 15.8 / 20.1 s | **212 / 247**; 6.1 / 9.9 s | The same |
| `thieves_at_pump`, with the changes to confirmations and routes | 62 / 153 s | 5.6 / 13.3 s | 20 |
| `pump_replaced` | 57 / 65 s | 52 / **63** s | 60 |

These runs precede the shorter timeout after a state change. `pump_replaced` ran for its first 140 s, and
one seed misses. The pump's packets to its controllers limit it, not the spread of the handshakes: with
2, 10, 20 or 30 s of spread, the median was 55 to 56 s.
