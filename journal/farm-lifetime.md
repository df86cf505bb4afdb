# Farm lifetime and the list of solar panels

## Problem

The report extrapolated the whole run, rotation included, to five years. `canal.toml` listed 137
sites from 65 s, in which a controller sends a tenth of one reading.

## The list

| Method, on `canal.toml` with the routing of ea10695 | Seed 1 | Seed 2 |
| --- | --- | --- |
| The whole 65 s | 137 sites | |
| Steady segments of the 65 s | Unknown | |
| Steady segments of 1,800 s: listed; in both segments | 21; 16 | 26; 20 |
| Five draws of the signal levels: in any; in all | 117; 0 | 109; 0 |

The guess was that averaging a few draws would give a stable list. It does not: the 8 and 9
recommended sites of the two seeds had one in common. With 3 dB of shadowing, which of several
parallel relays carries the load is a property of the site that no map shows. The number of sites is
stable, so the output gives that number per trial and each site's share of the trials.

Fixing the trials' seeds would have made the list look stable across `--seed` without making it right.

On `lifetime.toml`, seed 1, before routing used the charge, the first battery was empty after 1.49
years with or without the four panels chosen from five draws. They moved the loss of 1% of the
controllers from 4.08 to 4.84 years. So the farm's own busiest relay was not among them, and
`--known-signals` was added for panels that are placed once the installed mesh shows its relays.

## The projection

One simulation per depletion would take hundreds of runs at 40,000 nodes. A step instead lasts until
the busiest battery has lost a fifth of its capacity, whatever the number of pumps: 15 to 20 steps
for the run above. Removing nodes only once they are empty would let each relay for half a step on
average without charge, so a node stops at the nearest step boundary.

Each step draws new routes and traffic on the same signal levels. One seed for all steps would pin a
tie between two relays for years.

## With routing by charge (deff513)

Years on `lifetime.toml` until the first battery is empty; and until 1% of the controllers are lost.

| Panels | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| None | 3.43; 5.57 | 3.29; 5.10 | 2.06; 3.35 |
| Four, chosen before the installation | 2.67; 6.53 | 3.27; 7.41 | 2.70; 5.51 |
| Four, with known signal levels | 3.61; 7.75 | 4.15; 7.12 | 3.86; 6.71 |

Panels delay the loss of 1% on every seed, but not always the first depletion. The probable cause is
that a solar relay attracts traffic to its battery-powered neighbours. Choosing the panels one at a time,
with a simulation after each, was not tried.

## With a propagated drain cost (47637b3)

A drained relay's children often had no other next hop, so it could not shed its load; see
[the drain cost](drain-cost.md). The table has the median and the worst of seeds 701 to 710, in years.
Projections end at 7 years. The missing seeds had not finished, and with known signal levels the hardest
field, 707, is the one that is missing.

| Panels | Seeds | First battery empty | 1% lost |
| --- | --- | --- | --- |
| None | 10 | 3.9, 2.5 | 5.4, 3.7 |
| Four, chosen before the installation | 7 | 5.9, 3.3 | Over 7, 5.7 |
| Four, with known signal levels | 9 | 6.7, 5.0 | Over 7, 6.5 |

Panels delayed the first depletion on every one of these seeds. We could not reproduce the earlier
depletion after 1.5 years: at 85575bd, seeds 601 to 608 had none within 2 years.

On three hard fields (605, 607, 609) the first depletion with four panels came after 4.8 years on
average. No variant moved that by more than the noise of about 0.3.

| Variant | Years |
| --- | --- |
| Longer paths are also allowed during a backlog | 4.3 |
| A sender ignores its own retries | 4.6 |
| The overload cost falls by 4 per hop instead of 16 | 4.8 |
| The same, with the maximum along the path instead of the sum | 4.6 |
| The same, with longer paths during a backlog | 5.0 |
| The projection takes steps of a tenth of a battery | 4.5 |
| It discards the first 60 s of traffic | 4.7 |

The square of the charge did better than its cube: 6.3 against 5.8 years on seeds 601 to 606, with an
earlier form of the cost. In the traced fields the first empty battery lay on an unusually straight
path, whose nodes have lower ranks than their neighbours and so have few feasible next hops.
