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
| The sender of a backlog stays awake | 155 / 163 s | 151 / 157 s | No: within the noise, and it costs current |
| Alternates up to 1; 2 transmissions longer in a backlog | 159 / 176 s | 164 / 168; 159 / 165 s | No |
| A smallest window in proportion to the backlog | 159 / 176 s | 169 / 186 s | No |
| A probe before the backlog: empty disk; kept disk | 211 / 230; 152 / 178 s | 198 / 202; 164 / 180 s | Yes |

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

## Why the shared-overload tests flipped

Pacing sustained itself. A pump beside another paced its controllers once their readings were late, and
pacing kept them late. One transient decided between a latency of 2 s and one of 120 s. Now the pump that
suffers asks, and the pacing decays without requests.

| 51 random seeds with a light and an overloaded pump | Failing runs | Geometric mean of the median latency |
| --- | --- | --- |
| Pacing whenever another pump is near (one reserved channel) | 2 of 102 | 13.8 s |
| No pacing | 5 of 102 | 4.8 s |
| On request, with a half-life of 15; 30 (kept); 60 s | 2; 1; 1 of 51 | 7.0; 7.2; 7.7 s |
