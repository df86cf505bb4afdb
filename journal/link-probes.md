# Link probes, half-open links and stalled catch-ups

## Problem

Two of 20,000 random seeds missed the adoption deadline, and several lost traffic in a yard. That is
too rare to compare variants, because any change flips a failing seed. We used two temporary
amplifiers:

- **Salts.** A number added to each node's jitter generator reruns one scenario with other timing.
- **Hard scenarios.** One (yards) or three (others) extra `block_links` events that never heal, a
  restart of 30% of the nodes, and a rotation just after it. The set has 120 yards on `oqpsk-250k`, and
  240 other layouts that are on `oqpsk-250k` or in low power at 20% loss.

"Adoption" is a run's longest time from being connected to a holder to having the key.

## Nodes that a rotation leaves behind

The typical node hears ten neighbours that cannot hear it, and one usable neighbour at 8 dB. That link
answers one call in 5 to 10, and delivers one beacon in 30 to 60 s if its other end is congested. A
beacon gave five hellos, if one of three slots was free. Nothing remembered the neighbour afterwards.

`LinkProber` keeps the candidates and retries them at its own rate. It replaced the lagging state and
its four special cases. On the 360 hard scenarios; other changes to main lie between the rows:

| Variant, cumulative | Over 60 s | Mean adoption: yards, others |
| --- | --- | --- |
| Before | 18 | 26.0, 16.2 s |
| Probes of the nodes that showed a key or route | 8 | 20.2, 16.2 s |
| Persistent confirms; silent links, callers and unfinished handshakes as candidates | 8 | 22.8, 13.3 s |

On 116 salted runs of the 58 slowest of those:

| Variant, cumulative | Over 60 s | Mean adoption: yards, others |
| --- | --- | --- |
| The last row above | 22 | 37.1, 43.8 s |
| A node with few sessions remembers every sender, also of offers | 9 | 31.6, 33.2 s |
| So does one with no working link | 7 | 27.4, 36.4 s |

The misses that we traced are nodes that hear nothing from their only usable neighbour for a minute,
or whose calls nearly all fail in a saturated neighbourhood. Seed 15018 is of that kind, and
missed the deadline in 1 of 6 salted runs before the last two rows.

What gained nothing, and was not kept:

| Variant | Runs | Mean adoption without, with |
| --- | --- | --- |
| A beacon every 2 s while probes fail | 44 hard | 28.8, 33.8 s |
| Keeping the lagging state beside the probes | 44 hard | 28.7, 33.8 s |
| Repeated calls on weak suspect links and in handshakes | 20 hard | 29.5, 32.5 s |
| That, and a quarter of the backoff on weak mismatched links | 20 hard | 29.5, 31.5 s |

Forged epochs keep a node probing at one frame per 4 s, about 0.1 mA. `standin_1000`, seeds 3 to 8,
gave 2.02 frames per node before and 1.98 with the first probes. Its median current stays 0.178 mA.

## Nodes at the edge of a yard

Seeds 202209 and 5576 still missed the deadline. We built 175 hard yards on `oqpsk-250k`: half of the
nodes blocked towards 60% of the others, a restart of 30%, a revocation, and in 60% three thieves.
4 of 303 runs missed 60 s. The slow node was outside the yard, and one of two things had happened:

- It never heard its only usable neighbour, whose beacons are 24 to 36 s apart. It spent 150 probes on
  one-way links.
- The neighbour heard it 22 times and sent 5 hellos of one attempt, which all failed.

The mean over all yards hides this, which is why the earlier beacon variant seemed to gain nothing. We
took the 14 scenarios with such a node, with 12 shifts of the first beacon each (168 runs):

| Variant | Over 45 s | Over 60 s | Mean |
| --- | --- | --- | --- |
| Before | 38 | 19 | 33.9 s |
| Prototype of all six changes below | 3 | 2 | 23.7 s |
| Without announcing probe beacons when receivers are always on | 18 | 5 | 27.8 s |
| Without the holder's answer to a weak outdated beacon | 9 | 4 | 26.4 s |
| Without long calls on weak links | 10 | 3 | 24.8 s |
| Without keeping the probing node awake (not kept) | 7 | 2 | 23.9 s |
| Without a preference for stronger candidates (not kept) | 3 | 0 | 23.6 s |
| As kept, with beacons and answers also for nodes that hear a crowd only weakly | 5 | 1 | 23.8 s |
| As kept, without that extension | 14 | 6 | 25.4 s |

The sixth change is the probe beacons themselves: without them, 220 runs of 44 slow yards had 6 misses
instead of 1. Differences of less than about 5 runs are noise. Long calls alone made things worse: 5
misses instead of 2 in 132 runs. With 12 fresh shifts, the final code had 6 runs over 45 s and 3 over 60 s.
The remaining misses that we traced have 8 dB links and 20% loss.

Seed 202209 went from a mean of 44 s (16 shifts) to 24 s (16 shifts), with other changes to main in
between. `standin_1000`, seeds 3 to 6, has a median current of 0.178 mA and 1.9 to 2.0 frames per node
before and after.

Nodes inside a saturated yard still take up to about 50 s. On 112 runs of 14 such yards, with a mean of
25.0 s, these gained nothing: no order notices in a crowd (25.8 s), spaced notices (24.7 s), and spaced
notices with one round of key offers (25.6 s).

## Traffic far below capacity

Each count is of runs with a shifted first beacon.

| Cause | Found by | Fix |
| --- | --- | --- |
| Packets for a 7 dB link, the only way to a pump or to some controllers, filled every relay before it. That stopped the traffic of connected nodes. | Seeds 11507 (4 of 8 failed), 207806 and 9911 (1 of 8 each) | They count as unroutable and cause no backpressure: 0 of 16 each. |
| Commands for a neighbour with a full disk did the same for 10 minutes. | Seed 215631: 8 of 8 | The same: 0 of 16. |
| A route stayed on a 7 dB link for 85 s after a good one returned. Only beacons carried the lower cost, and 8 in a row were lost on an 8 dB link. | Seed 2452: 3 of 8 | Route updates carry it, within 3 s. 2 of 16 runs still failed, by at most 13 s: the backlog of 130 nodes then crosses 20 hops at 20% loss. With later changes to main none of 16 failed, the worst by a margin of 1 s. |
| A revocation was lost with the node that held it, so the thieves' pooled secrets gave them the epoch key for minutes. A forged retraction with a high counter also hid the genuine beacons. | Seeds 16886 and 24223: 3 of 48 failed, and 8 came within 30 s of the deadline | The node returns the retraction in a route update, which the neighbour answers: none of 48 within 30 s. |
| A node without a route heard no beacon on its last link, of 9 dB, for 33 s. The other end heard three retractions and ignored them. | Seed 211601, in 1 of 9 runs | Such a beacon makes the link needed. Only a test shows the gain. |
| A source ignored the order requests that followed its own probe of a silent link. | `SourceDoesNotListAStalledPartialOrder`, after a change in timing | The request restores the link. |

Not fixed: a holder of the epoch key can also falsify a neighbour's sample phase with forged beacons.
That is the likely cause of 12 s of failed calls in seed 24223.

## Bugs

| Bug | Found by | Fix |
| --- | --- | --- |
| A source listed an order of which it had only the head, and never answered for it. In a crowd, each new source restarted the timer that skips such an order. | Seeds 18967 and 17535: 66 and 108 s on a quiet channel | A source hides a stalled partial order, and only verified chunks count as progress. 24 salted runs adopt within 13 s. |
| A confirm had 5 attempts. On a weak link only one end got the session, and its statuses were acknowledged and dropped. | Hard scenarios | 48 attempts, and a hello after an acknowledged, unanswered probe |
| A status from a silent neighbour restored the link, and one lost answer ended it again. The answer also waited behind all other links. | Seeds 7315 and 17752 | Such a status resets the failure count. |
| A full pump evicted a controller that stayed a false positive of its filter (4% do, at 28 sessions), and its radio acknowledged the packets for a minute. A controller that was absent from the filter also kept sending. | Seeds 16636 and 105667 | False positives are not evicted, a beacon follows an eviction, and absence from the filter holds traffic. |
| A link kept sending under a competing key that its other end had discarded. Replays had used up the hints. | Seed 16636, salted: 146 s | A beacon under the adopted key returns the link to it. |
| A thief that forges acknowledgements answered from its own sample window, and so moved the caller's phase for the real neighbour. We first blamed the 8 dB link. | Seed 1584: 14 of 42 salted runs failed | An answer moves the phase by at most the drift and two windows: 0 of 42. |

## Not fixed: a yard behind one relay

Seeds 19506, 11102, 14573 and 102276 are yards and clusters in low power on `oqpsk-250k` whose backlog
crosses one or two relays at the edge of a crowd. More than half of the calls to those relays fail or
are refused. Where a thief forges acknowledgements, confirmations are up to 45% of their requests. On
30 salted runs of ten such seeds, with the mean of the worst delivery time minus its deadline:

| Variant | Failing runs | Margin | Current |
| --- | --- | --- | --- |
| As kept | 8 | -37 s | 3.6 mA |
| Both ends stay awake after a frame on a congested channel | 6 | -43 s | 4.1 mA |
| Awake for 20 s after each congested access | 7 | -46 s | 4.8 mA |
| That, and two calls in three are not aimed at a sample | 5 | -48 s | 4.8 mA |

None was worth its current. Appending confirmations to packet bursts was not tried.

## Replayed weak hellos

Seed 21742 held a pump's neighbour for 394 s. Three revoked thieves replayed recorded hellos at 8 to
12 dB. Each got 16 attempts of a long reply, 11 attempts a second in all, and handshakes go ahead of
statuses and traffic. The budget for hellos had been sized for 2 short attempts each. Long attempts now
have their own budget, which a new session refills.
