# Routes that follow delivery

**Problem.** Ten unreported [sinkholes](bugs/insider-sinkhole.md) in a cell of 3,333 nodes let 3,481 of 11,070 readings through, and no check failed, because
an insider suspended every deadline. The frame of a 200-byte reading has no spare byte, a relay cannot verify a receipt, and devices cannot sign.

**Design.** [The manual](../docs/route-checks.md) has the rules. An origin salts its own path, and a relay asks the pump directly, with a
key from the two device keys, whether its next hop delivers.

## Options that were not built

| Option | Why not |
| --- | --- |
| Hash chains for sequence numbers and costs | Each advert grows by 8 bytes or more, each node needs an authentic anchor for each pump, and a thief that advertises its true distance is untouched. |
| A waypoint or source route | Two bytes name no path, relays have no routes to waypoints, and the captured region is tens of hops wide. |
| A second gradient, which each node advertises only after its own receipt | It grows by one round trip per hop, needs a session with every pump that a node relays for, and is a second routing protocol to repair. |
| Blame for lost downward packets, with the pump attesting what it sent | An origin can move its own reverse path with a packet that never reaches the pump, and so frame any relay. |

## What was tried

The test field has 1,000 nodes. Four thieves (sinkholes, framing) or eight (droppers) sit 1 to 4 hops from the pump, where they carry the
most traffic. Each figure is one seed: the readings' p99 and maximum in seconds. Thieves at random sites were useless for
tuning, because most of them relay nothing.

| Step | Sinkholes | Drops readings | Selective sinkholes | Framing |
| --- | --- | --- | --- | --- |
| 1. Every relay checks at an origin's first timeout | 10, 33 | 15, 53 | 87, 167 | 156, 189 |
| 2. Congested relays refuse checks; salt from the second timeout | 16, 31 | 33, 75 | 156, 173 | 119, 159 |
| 3. Salt first, checks from the second timeout; large sequence jumps are retractions | 191, 206 | 20, 33 | 196, 208 | 44, 81 |
| 4. Every node checks a jump of over 256 | 188, 209 | | 185, 198 | |
| 5. Only nodes near the pump do | 9, 28 | | 114, 139 | |
| 6. The thief's own flood removed (below) | | | 71, 124 | 1, 2 |
| 7. A refuted advert counts as a loss, and does not delay samples | | | 16, 33 | |

**Checks collapsed the cell.** In step 1, a late reply made each relay on the path check, flag its retry, and distrust its next hop: 179,000 requests and
10,000 verdicts in 150 s. With twice the design load and no thief, the run did not end in five times its usual time. A refusal keeps checks out of the
congested area, but any thief can forge one, which is why two refusals lead to a comparison. The larger gain came from trying a salt first: a burst
of commands without any thief went from 2,897 requests to none.

**A wrong guess: that a node could forget an inflated sequence number.** The pump was to skip at most 512 numbers, and a node that was further ahead was to
drop its feasibility distance once it had lost the route. That never converged (steps 3 and 4, and 196 s without any jump check). A relay that serves a request prefers any newer
number, so the inflated one travels to the pump's own neighbours, and a node that has forgotten it adopts it again from the next. The pump must follow. With only that
changed, p99 was 23 s. [The patch](route-checks-sequence-reset.patch) has the router's part, and applies to 409087be. Checking each jump everywhere fails for a related reason: the pump's own
jump then looks like an insider's to 1,000 nodes at once. So a pump now ignores numbers that it merely hears after its first minute, and only its near neighbours check jumps.

**A wrong guess: that each timeout needs a new salt.** After a good salt, the next message that the old path had lost timed out too, and moved the origin
back. The salt now stays if an answer came in between. With two equal paths, a random salt also picked the thief half of the time (47 s); the first salt now excludes the usual next hop.

**Long routes.** On a strip of 440 nodes, spurious timeouts made 150 relays each check over 150 hops, which added 30% to all frames of seed 1513.
An origin now ignores its first timeouts on a long route, and a long check takes more of the relay's budget.

**The simulated thief flooded by accident.** It renumbers its firmware's frames, so no confirmation ever listed them, and the firmware repeated each packet without end: 516,000
packets among 12 nodes, far beyond its stated fifth of the airtime. The old exemption hid that. It now translates confirmations. A deliberate flood has the same effect, and is not solved.

**Asking about every falling rank.** Against forged beacons, a node asked for a route update whenever a beacon lowered a near-best neighbour's rank. Ranks fall all the time at 15% loss: 2,400 nodes
with 12 pumps drew a median of 0.51 mA instead of 0.33. The rule now applies only within 2.5 transmissions of the pump.

**The wrong checks were refused.** A relay's budget for checks went to the many nodes upstream, and not to the dropper's neighbour, whose verdict is the one that matters. With
a reserve for requests of few hops, the worst of `insiders_600` fell from 130 s to 49 s.

**Checks that ended without a result.** A congested check of an implausible advert waited for the sinkhole's next route update, which took up to 45 s at 15% loss. It now repeats
itself three times, and a plausible advert in between no longer clears the suspicion. In the last scenario below, seeds 3 to 5, the maxima fell from 41, 63 and 94 s to 31, 32 and 85 s.

## Results

| Scenario | Seeds | Readings p99, maximum (s) | Slowest command (s) |
| --- | --- | --- | --- |
| Ten sinkholes among 3,333 nodes, before | 1 | 155, 160; 69% undelivered | 103; 14% undelivered |
| The same, now | 5201 to 5205 | 0.8 to 1.6, 14 to 27 | 18 |
| `scenarios/insiders_600.toml`, simulated | 1 to 6 | 8 to 23, 15 to 49 | 16 |
| The same on real processes, on a busy host | 4101 | 22, **66** | 19 |
| The same, with four plain sinkholes | 4102 | 21, 31 | 8.5 |
| 2,400 nodes on `gfsk-1m` at 15% loss; a sinkhole with other attacks 500 m from each pump, four more in between, a revocation and restarts | 3 to 5 | 3 to 18, 31 to **85** | 14 |

The rows of `insiders_600` precede the last changes.

**Cost in a quiet field.** With 1,000 nodes, no check is sent after the cold start. The median current went from 0.1053 to 0.1055 mA, and the readings' p99 from 0.7 to 0.5 s, both
within the spread of seeds. A cold start takes up to 170 requests. When all 8 pumps of 2,000 nodes are off for 10 minutes, frames rise by 7% and the median current from 0.30 to 0.34 mA; the backlog clears at the same time.

**Random scenarios.** Of 300 from seed 9,100,000, with the new attacks and no exemption for insiders, five have late messages: 9100090 (a yard), 9100206, 9100241 and 9100297 (strips), all with thieves, and 9100140. None
adopts late. They were not traced. Seed 1513 stays late with salts, flags and bypasses switched off; see [the strips](bugs/late-messages-on-strips.md).

## A sinkhole beside a failed pump

A copy of the district in its tenth year, with 4,000 nodes, 4 pumps and two sinkholes 500 m from a pump, had 1,195 violations. Each thief was harmless until another pump died. A trace of
every check and route change showed four mechanisms:

- The baseline of a lost route expired after 24 s. The thief then revived the dead pump's route, whose 400 check requests a second used up the relays' budgets for all pumps.
- A neighbour had one check at a time, and an unconfirmed verdict concerned one pump. So the check of the dead pump shielded the thief's lie about the living one.
- Two hops from the pump a false advert is plausible, and the saturated channel paused all other checks.
- A node sent every request to its cheapest advertiser, which was the thief.

The table counts the messages of the two living pumps that took over 30 s, among 1,500 nodes with three pumps. Each row includes those above it.

| Change | Seeds | Late messages |
| --- | --- | --- |
| [Withdrawals](route-withdrawal.md) | 1 to 3 | 11, 120, 262; several never arrived |
| A withdrawn route keeps its baseline and is verified on its return; a false advert makes its sender verify its other routes, and stays distrusted while checks fail | 1 to 4 | 2, 12, 33, 3 |
| Near the pump, a fallen rank is verified and checks do not pause | 1 to 4 | 0, 0, 0, 10; the slowest 56 s |
| Requests alternate between advertisers; a restarted node compares sequence numbers | 4 to 6 | 1, 0, 0; the slowest 31 s |

The copy of 4,000 nodes then had no violation, and no message of a living pump took over 30 s (seed 1). Its `pump_refill` violations had been right: the listed ones named a living pump that
was cut off, not the dead one. `sinkholes_10` has a p99 of 1.0 s and a maximum of 18 s (seed 1). In a quiet field of 1,500 nodes at 15% loss, 39 checks in 100 s were 0.5% of the packet hops.

**What failed on the way.** A query after each refusal made a loop of update, check and refusal: 11,000 requests in 30 s on a strip. In a yard every node is near the pump, so the rules for that area are off in dense layouts.
The yard of seed 21738 also showed an older defect. Congestion inflates a baseline, every true advert is then implausible, and every check of one is refused, so a node stayed without a route for over a minute.
A refusal now accepts the cost if the node has no route, or if the comparison is refused too. A thief that forges refusals gains from that.

**A second sample without an unanswered packet.** A relay that drops only readings passes the origin's probes, so few readings are flagged, and its neighbours needed 100 s for two samples. Near the pump a relay now flags
the second itself. In `insiders_600`, seeds 11 to 18, the slowest readings went from 44, 33, 67, 29, 47, 45, 25 and 24 s to 33, 33, 71, 29, 26, 33, 25 and 31 s. That gain is small against the spread, and seed 13 still misses 60 s.

## Not solved

- A relay that poses as congested, when every other path leads back through its neighbour. Only a retraction would reveal the long way round, and in a real overload every relay of a chain would retract.
- The relays before a selective dropper sample the same packets, so some distrust an honest next hop for a few minutes. A notice from the relay that has rerouted would prevent that, but a thief could send it too.
- Eight selective droppers beside one pump make a few readings take 30 to 50 s each time that a salt or verdict expires.

## A verdict on the only path

**Problem.** `SelectiveThiefTest` failed after an unrelated change: behind a relay that drops half of all packets, one reading took 34.8 s. The change was not the cause, because that seed had taken 29.98 s before, and 18 of 150 other seeds had failed too.
A check through such a relay succeeds one time in four. So the honest relays before it distrusted their only next hops, and the controller had no route for 17 s.

| Design | Seeds of that field with a violation | Slowest reading, mean of the seeds |
| --- | --- | --- |
| An unconfirmed silent verdict lasts 20 s | 81 of 500 | 21.5 s |
| Its checks do not back off | 11 of 150 | 18.4 s |
| Without another route, it expires one check after the second comparison | 43 of 500 | 19.2 s |
| The same after the first comparison | 31 of 500 | 17.4 s |
| **Without another route at the second comparison, it ends at once** | 49 of 500 | 19.7 s |

More checks would add to their storm in an overloaded cell. A shortened expiry also ends a verdict whose other path appears a moment later, before it can be confirmed. The chosen rule does neither.
Four seeds of `sinkholes_10` had the same slowest reading with and without it. One seed in ten still has a message later than 30 s.

## Retries that avoid a relay with a missing sample

**Problem.** In `insiders_600`, 14 of 40 seeds have a message later than 30 s, and 3 one later than 60 s. A trace of seed 3 showed a relay that drops only readings, with six neighbours that route through it.
Each must find two missing samples of its own, 4 s apart at least. Meanwhile each new salt moves the origin's samples to another of them, and the honest relays before them reach verdicts on each other, which reshuffles a salt that has just worked.

| A salted packet avoids a next hop | Seeds with a violation, of 40 | Late messages | The three slowest readings, s |
| --- | --- | --- | --- |
| **Never** | 14 | 95 | 60, 63, 68 |
| With one lost sample | 19 | 53 | 50, 64, 71 |
| Also with a sample that is missing but not overdue | 11 | 125 | 58, 75, 102 |
| The same, unless the packet is a sample itself | 16 | 138 | 58, 64, 127 |

None is better, because the honest relays before the thief have the same evidence as its neighbours, and turn good paths away. The neighbours would have to share a verdict, which the rule of the design forbids.
