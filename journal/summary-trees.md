# A shortest-path tree for each pump's summaries

## Problem

In `district_100000` the summaries took 80,000 to 195,000 hops a second and never became idle. The code showed four loops, each of which turned a delay into more traffic:

- Every backup link pushed a summary that its peer had not listed in time. Under congestion all of them did.
- A link's rate was fixed, however long or congested its path was.
- A summary that arrived later than the challenge timeout made an exact time bound look inexact, which caused a challenge.
- A new challenge of one pump renewed an open roll call, which all 63 others answered with four fragments each.

## The floor

Each pump must receive each summary once. Computed from the district's positions, with a route cost of 1 for each 165 m:

| Links of a pump, besides its two parents | Links | Cost of one summary from every pump | Longest path |
| --- | --- | --- | --- |
| **The 2 nearest, as before** | 139 | 108,000 | 430 |
| The 4 nearest | 187 | 115,000 | 408 |
| The 6 nearest | 244 | 118,000 | 400 |

The diagonal is 394. So the links were good enough, and only the choice among them was wrong. A weight of c + c² / 64 uses no link above cost 100, so the long
links to the landmarks carry only versions. Three random layouts gave the same picture.

| Option | Verdict |
| --- | --- |
| Link states in the summaries | A rotation's summary has no room for them |
| The link that delivers first, as in Plumtree | Versions are delayed for seconds to share a frame, so the first is random |
| A one-time secret instead of the signature | It cannot be bound to a digest that is unknown in advance |
| Results as differences, two in a frame | An estimated 45% less airtime. Not built. |
| **Distances in the version lists, and subscriptions** | One mechanism replaces primary and backup links, and the 6 nearest for results |

## Gains

Seed 1, one run each. The fields are the district with its distances divided by 4 (6,250 nodes), and by 2 at half the density (12,500 nodes).

| One rotation | Hops of fragments, before | With the trees | `lockout_s`, before | With the trees |
| --- | --- | --- | --- | --- |
| A quarter | 107,000 | 35,000 | 9.8 | 11.5 |
| A half | 213,000 | 69,000 | 19.0 | 22.2 |

**A wrong guess:** a third of the frames would be faster. The redundant copies had hidden stalls. A trace of each hop showed 77 ms a hop, 60% of it in relays with a backlog, which keep to a failing link.
At half size, one pump's last confirmation also took 14.7 s, against 8.4 s before. These variants continue one state of the quarter field from just before the order:

| The results' packets | Mean hop, ms | Every pump has all results after, s |
| --- | --- | --- |
| The trees alone | 77 | 12.3 |
| Short links are woken too, and for longer | 43 | 9.1 |
| Alternates and detours despite a backlog | 59 | Over 20, for 5 of 4,096 |
| Both | 32 | 8.2 |
| **Both; they go first, and wake their own path** | 29 | 6.9 |
| That, 30 frame times apart instead of 15 | 27 | 8.4 |
| That, 5 frame times apart | 32 | 7.2 |

The bold row took a third of the district (11,111 nodes) from 15.8 to 9.3 s. The product sends the results as expedited packets, which take turns with other flows instead of going first.
A clean hop between awake relays takes 6 ms. The rest is loss bursts, and trains of up to 8 frames that each relay must receive whole.

## The cold start

Every pump must echo every other's roll call, which is four fragments from each. At half size, the trees and the repaired loops did not shorten that phase: it took 140 s, with
5.7 summaries from each pump. Pumps answered in parts while the roll calls arrived, and repeated their echoes each time. A pump now holds its answer while first summaries keep arriving, repeats its own roll call
for as long, and keeps its first summary to one fragment. The hold alone gave 4 summaries each on a third of the district. The other two changes were not measured alone.

At full size the first summaries were still arriving 120 s after the start, and gaps ended the hold early.

| Attempt | Result |
| --- | --- |
| [Introductions, first offers and first summaries are expedited](expedited-first-summaries.patch) | Rejected. From 20 to 60 s the district passed 36 introductions a second, against 34. So the queues were not the cause. |
| **A first summary follows the subscriptions to the pump that it came from**, which saves an offer and a subscription at each link | 36 s instead of 46 across a row of 40 pumps on a fake network with 1 s for each link. Not run at full size. |

[The district](district.md#with-the-summaries-trees) has the figures at full size.
