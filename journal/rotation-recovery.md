# Traffic after a revocation

All fields have one pump at the full load, in low power. "One thief" is `rotation_active_thief.toml` on
3,333 nodes with the seven attacks of 0.1.0, and "five thieves" is `thieves_at_pump.toml`. Cells are the
median and worst `flow_restored_s`.

## Thieves beside the pump

With five thieves, delivery fell to 1 reading a second within 20 s, far below what the thieves' own share
of the routes explains. The cause was our own defence. A node with a route treated a counter more than
65,536 ahead as a retraction. The thief jumped by exactly that, the pump moved one past it, and its
neighbours then rejected the pump and kept the thief. Tightening the bound made it worse, which revealed it.

| Change alone, 8 seeds | One thief | Five thieves |
| --- | --- | --- |
| None of the routing changes | 20, 41 | 93, 135 |
| A beacon's retraction is verified first (kept, and in every row below) | 22, 30 | 83, 111 |
| No confirmations (an upper bound) | 25, 32 | 72, 86 |
| Suspicion after 1.5 s | 27, 38 | 81, 94 |
| A watchdog avoids a relay that returns no receipts | 6.3, 38 | 86, 108 |
| Jumps of at most 256 | 26, 48 | 107, 131 |
| The next hop and the pump may jump (kept) | 5.2, 9.5 | 14, 28 |
| No bound | 5.1, 7.9 | 16, 45 |
| No bound, and the watchdog | 4.7, 7.8 | 16, 54 |

The watchdog was the wrong guess: it treated the symptom, and forged receipts would defeat it.

Five thieves then became slower again as other layers and the thief changed: 28, 78 on 10 seeds with the
wake wave, shorter samples and a swept hello flood, and 43, 66 on 15 with the delay-based window. We did
not separate these causes. Verifying every neighbour's retractions, no bound on jumps, and never answering
a request over an avoided link each left the median within 42 to 46 s. Revoked thieves still forge link
acknowledgements for a quarter of the time, which alone gave 36, 62 before the routing changes.

## Readings that a rotation loses

A relay that dies or is revoked holds about one reading. Its sender waited 10 to 11 s, because the timeout
adds the pump's 4 s hold of receipts to a round trip that already includes it. A shorter hold at all times
would cost current, so it is short only for 10 s after a state change, as is the timeout.

| 3,333 nodes, 5% killed during the rotation | Seeds | Traffic flows |
| --- | --- | --- |
| ea10695 | 10 | 10.5, 11.4 |
| With the short hold and timeout | 16 | 2.8, 4.3 |
| Also without tunnels | 16 | 3.7, 4.6 |
| With path notices from any distance instead | 16 | 3.0, 4.3 |

Over the whole run, the slowest command still takes up to 21 s, as before.

## Seeds that were late at ea10695

408512 and 413303 pass, though no single cause was isolated. In 417680, half of a ring crosses links of 6
and 7 dB, which is a lack of capacity. Most other late seeds are strips of 440 nodes and about 200 hops.

## Result at 50f500c, on 10 fresh seeds

| Case | ea10695, other seeds | Now | Target |
| --- | --- | --- | --- |
| One thief | 23, 40 | 5.6, 29 | 10 |
| Five thieves | 93, 131 | 42, 81 | 20 |
| 5% killed | 10.5, 11.4 | 3.1, 10.0 | 4 |

The worst seed misses each target. Of 5,756 random seeds from 930001, none has a safety violation, one
misses an adoption (933362) and 11 have late messages, 6 of them in dense layouts. The campaign has
gained attacks and moves between pumps, so this is not comparable with 1 failure in 3,000 at ea10695.
