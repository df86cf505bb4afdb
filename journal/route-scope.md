# Routes with 128 pumps

## Problem

Every node held a route to every pump, in a table of 32. A prototype with 75 entries tripled the charge of a rotation, and
the firmware had no RAM for it. Three things had to survive a smaller scope: any assignment, the reconciliation with a former
pump, and a connected graph of pumps for the lockout answer.

## Options

The nearest k pumps are closed under the next hop, so they need no new mechanism. They do not connect two yards of more than k pumps.

| To connect the pumps | Verdict (by reasoning; only the last was built) |
| --- | --- |
| Also keep the pumps whose cells touch the node's own | Connected in theory. Inside a yard, costs differ by less than their noise, so the cells interleave and change. |
| Let a route run on while the cost to the nearest pump falls | Needs a cap for each node, and the cap breaks the proof. |
| Keep a pump unless one with a lower id is nearer | Connected despite noise, with short links, but the scope grows with the logarithm of the pumps. |
| Keep the 2 lowest ids everywhere | Constant, and independent of costs. The links are long, but are needed only where near routes fail. |

Routes are not symmetric in any of them. Reverse paths already lead back to each origin, so a pump answers along those.

| To reach a far pump | Verdict |
| --- | --- |
| Compact routes to all pumps, in turn in the beacons | About 10 minutes a hop for 128 pumps |
| A tunnel through the nearest pump | A full reading leaves no byte for a second address, and the traffic would depend on a third pump. |
| A flood for each attempt | A dead pump would cause floods for ever, or with backoff be found late. |
| A standing search in the beacons, with a hop count | Counts down from 1,000 for hours after its origin has gone. |
| The same with a lifetime that no relay extends | Built. One field bounds both the radius and the duration. |

11 near pumps and 2 landmarks fill one beacon, and leave a farm of up to 13 pumps as it was.

## Results

The charge of a rotation for each node, seed 1, while pumps still exchanged summaries between all pairs:

| Field | 12 pumps | More pumps |
| --- | --- | --- |
| 4,900 nodes, pumps on a grid | 10.6 mC | 13.1 mC with 64; 24.9 mC with 128, where the summaries overflowed route tables |
| 9,000 nodes, random pumps, 1 Mbit/s, 15% loss | 23.0 mC | 19.8 mC with 48 |

The scope's timers take 770 bytes of RAM. Route updates double in number with more than 13 pumps.

## What is weak

- A restart of a far former pump reached its controller after 135 s in a strip of 60 columns, against 15 s for a near one. The boot
  tag travels in beacons.
- An insider can fill the free entries of every table with searches until the next state. That blocks the search for a far pump,
  but no route that exists.
- The table still has 32 entries, which bounds the far pumps that one relay serves. Fewer would have broken assignments that worked.
