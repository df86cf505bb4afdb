# Flooding large orders

This entry describes ea10695. [The wake wave](wake-wave.md) has replaced its design.

**Problem.** On a strip of 2,600 nodes and 288 hops, `oqpsk-250k`, low power, an order of 1,000 ids
reached 1,508 nodes in 70 s. A square field was no better: 24 s for 17 hops. Each node fetched 16
chunks by unicast, which took 31 chunk frames, 21 requests and 7 notices per node. Callers could not
know that their callee was away on a data channel, and their retries filled the control channel. The
head moved at 210 ms per hop and the last chunk at 550 ms.

**Floor.** Waking the next hop by an announcement takes one sample interval and the head's airtime:
71 ms, or 103 ms if the signature is checked first. That is 20 s for 288 hops. The order itself is
0.13 s of airtime, and 1.1 s with 8,192 ids.

All figures are seconds to the last adoption on `oqpsk-250k` in low power, from two or three seeds.
"Strip" is 650 nodes and 73 hops at the same density; "square" is 1,000 nodes and 17 hops.

## Tuning unicast failed

| Change, each on top of the last | Strip, 1,000 ids | Strip, 8,000 ids | Square |
| --- | --- | --- | --- |
| None (one seed) | 557 nodes in 40 s | 179 nodes in 60 s | 24 |
| Notices by set cover of the neighbour filters | 20, 24 | | |
| Two successors, slower polling, later offers | 19, 22 | 60 or more | 14, 20 |
| One attempt per call | 20, 24 | Over 60 | 20, 30 |
| Also full bursts only, and longer awake | 27, 31 | Over 60 | 26, 30 |

The head then moved at 110 ms per hop, but a tree is as slow as its worst link, and the links that make
the most progress are the weakest. None of this was committed.

## Broadcast

The hash chain already authenticates every chunk, so broadcasts need no tag. The radio gained bursts
of 4 frames behind one announcement, and fetching remains as the repair.

| Change | Strip, 1,000 ids | Kept |
| --- | --- | --- |
| Flood with suppression by the senders' filters | 14 (8,000 ids: 29; square: 6) | Yes |
| Two overheard senders per neighbour instead of one | 15 | No |
| Pace by frame count, and stop after two senders unless a neighbour has few links | 13 | Yes |
| The same after one sender | The flood stops at its origin | No |
| Announce the head during its signature check | 10 | Yes |
| A long announcement waits for an earlier one (in all rows above; here removed) | 9.4 without it | No |

We expected waiting to help, because concurrent announcements collide. But the node that goes first
is rarely the one that reaches furthest.

| Problem on `canal.toml` or the full strip | Fix | Before | After |
| --- | --- | --- | --- |
| The head stopped for 2 to 4 s at a neighbour with 3 common neighbours | Notices to neighbours that lead to uncovered nodes; no suppression by count in sparse areas | 31 to 39 | 30 to 34 |
| After 200 missed epochs, offers carried a 172-byte order and 2 wraps. The key fell 6 s behind, and nodes generated others. | No order in the offers after a flood | 52, 52, over 70 | 40, 41, 43 |
| 8,000 ids | Repair after a quarter of the burst interval, and repeat a request sooner | 49 to 53 | 48 to 49 |
| 8,000 ids | A source keeps streaming to a neighbour with few links | 53 to 60 | Over 60: not kept |

The second "after" includes a shorter burst interval and ten immediate key replacements. The full
strip now takes 32 to 36 s for 1,000 ids. The largest order, 8,192 ids, takes about 50 s over 268
hops, which leaves little slack. A denser encoding would help only while ids are close together, and
would end the binary search in flash, so we did not build it.

## A healed lossy link

`canal_lossy_heal.toml` took 66.9 s on one seed. Over 300 seeds of its first 30 nodes:

| Discovery | Median | 90% | 99% | Worst |
| --- | --- | --- | --- | --- |
| Beacons only | 8.9 | 21 | 46 | 56 |
| Also clear a link's failure count when a status arrives (not kept) | 8.7 | 21 | 48 | 56 |
| Probe a lost neighbour that no other neighbour reaches (every 8 s then) | 5.0 | 6.9 | 13 | 23 |

The estimate beside `kBeaconInterval` assumed a strong link. A usable link may lose half of its frames
to distance as well, and a sleeping node needs both the announcement and the frame.

## Under attack

The simulated thief forges heads and chunks, alters genuine chunks and replays those of every signed
order, under its own id or a neighbour's. Forgeries changed no state and cost the documented one check
per 10 s. With them, the median current one hop from the thief of `revoked_thief.toml` rose from 0.26 and
0.27 mA to 0.30 and 0.29 mA (seeds 1 and 2), and stayed at 0.17 mA two hops away.

**Replays found a livelock.** A node that accepts the head of a compacted order keeps it as a partial
order for ever, because no neighbour has the rest. A node between two holders of different heads fetched
each in turn, and each counted as progress. Two replayed frames sufficed. The limit on old heads applied
only to broadcasts, not to fetches. In a field of 300 nodes with a revoked, replaying thief and four
compacted orders, over 1,500 s, seeds 1 and 2:

| Variant | Current, p99 | Order requests |
| --- | --- | --- |
| Before | 4.8 and 5.2 mA | 67,000 and 102,000 |
| A budget for relaying old heads (the first guess: the notices were not the cause) | 4.0 and 5.2 mA | 39,000 and 58,000 |
| **A budget for accepting them, on both paths** (chosen) | 0.25 and 0.25 mA | 15,000 and 12,000 |
| No attack, with one compacted order | 0.22 and 0.22 mA | 900 and 700 |

A sender whose status shows another state is exempt, so that a thief cannot use up the budget to block a
genuine order whose head has no new id. Such an order may then spread hop by hop instead of by broadcast.

A wrong guess: a forged last chunk cancels the receiver's transmit request before its hash is checked.
At 200 forgeries a second that did not raise the worst reading latency on a chain of 5 by more than 0.1 s.
