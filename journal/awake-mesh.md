# Keeping the mesh awake for the confirmations

**Problem.** In [the first table](where-the-time-goes.md#first-table), 90% of the confirmations had arrived after 2.0 s and the last after 5.4 s. The critical paths showed four causes:

- Nodes went back to sleep 1.3 s after their key, just as the batches converged on the pumps. A failing link then started searches of 590 ms, which blocked the relay's queue.
- Refreshed routes triggered about two beacons with full strobes from each node.
- A relay with a backlog kept to a link through a loss burst. Between awake nodes, the backoff is 1 to 2 ms and a burst 200 ms, so even without a backlog each packet tried that link again.
- Batches were lost. A link stayed on the drawn key, which a neighbour that got the final key first never has. Others left at the key's front, before the next hop had any key.

## Each change

40,000 nodes, seed 2, three rotations 20 s apart. Each cell is the mean and the worst `lockout_s`, and then the charge of each node. The rows of this table precede the summaries' trees.

| Variant | 5% loss | 20% loss |
| --- | --- | --- |
| Before | 5.4, 6.4 s; 16 mC | 20.3, 34.1 s; 24 mC |
| Only: links leave an unproven drawn key | 5.2, 6.0 s; 16 mC | 13.5, 14.6 s; 24 mC |
| That, awake for 15 reply timeouts, short beacons, and avoiding failed links | 2.9, 3.0 s; 27 mC | 7.9, 10.1 s; 31 mC |
| The same without short beacons | 3.3, 3.7 s; 28 mC | 9.3, 10.2 s; 33 mC |
| The same without avoiding failed links | 3.1, 3.4 s; 27 mC | 9.3, 9.7 s; 31 mC |
| The same with holds of 70% | 3.0, 3.2 s; 27 mC | 7.3, 9.0 s; 31 mC |
| The same, awake for 10 | 3.0, 3.2 s; 20 mC | 9.7, 10.2 s; 25 mC |

Three rotations do not separate differences below about 0.3 s, or 1 s with loss. Two other seeds at 20% loss gave 16 s for 15 reply timeouts and 6.4 s for 26, in 10 rotations each.
(These were 10 s apart, so an answer that took longer was delayed by the next rotation.)

**Kept:** all of them, with 24 reply timeouts (6.3 s), and holds of 70% that start at the latest key. That start had no measurable gain of its own.
A rotation of `full_40000` now costs each node 42 mC instead of 20. The difference is 3.5 minutes of the median current, and only a signed order can cause it. A farm with little loss would do as well with 10.

A node that starts a wave may have missed the rotation, so it stays awake but assumes nothing of its neighbours. Neither does one in a dense layout: with the assumption, one controller of `CrowdHeavyTest`'s seed 318910 delivered nothing for two minutes. That was not traced.

## What failed

`awake-mesh.patch` selects most of these by environment variables, and applies to 433fb410.

| Variant | Result |
| --- | --- |
| Only the relays of a batch stay awake (one cell, 20% loss, 9 rotations; not in the patch) | The last confirmation after 2.6 s in the mean and 4.7 s at worst, for 16 mC. With all awake: 2.0 and 2.6 s, for 27 mC. Neither: 3.7 and 5.4 s, for 15 mC. |
| Postponing the full beacons by 2 s instead of shortening them (the same cell; not in the patch) | The same times, and a third more airtime |
| Holds of 50%, counted from the order | The last confirmation had been lost in 6 of 12 rotations of that cell |
| 60 ms after the offer, a status from every node to each neighbour that it has not overheard | Last adoption 1.05 s in the mean of 10, against 1.11 to 1.20. But 10 statuses for each node, 0.5 s more for the answer, and a reading p99 of 1.1 s instead of 0.8. |
| The same, shared among the common neighbours | Nearly as many statuses, and no gain. The [jam inference](second-control-channel.md#inferring-a-jam-that-nobody-senses) disturbed these runs. |
| Broadcasts 1.5 sample intervals after the wake strobe instead of 2.5; strobes of 11 intervals for each neighbourhood instead of 8 | No change of the 99th percentile or of the last adoption |
