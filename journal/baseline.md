# The baseline

Tag `baseline`, commit `762938fc9c866d65a53208f6b9d6c12890d94083`: one unicast status with a wrap to
every neighbour, one receipt frame per reading, one channel, receivers always on.

| `standin_1000`, seed 1 | `sim` | `cluster run` (loaded host) |
| --- | --- | --- |
| Exit status | 0 | 0 |
| Adopted; last adoption (floor 0.73 s) | 999 of 999; 1.82 s | 999 of 999; 2.34 s |
| Frames per node | 77.9 | 48.3 |
| Readings acknowledged; p99 | 4,990 of 4,990; 3.0 s | 4,990 of 4,990; 2.1 s |
| Commands acknowledged; p99 | 129 of 129; 2.3 s | 129 of 129; 3.3 s |
| Controller process | | 7.1 MiB resident, 0.055% of a core when idle |

`full_40000_always_on`, with traffic cut to 90 s because a whole run took over 25 minutes:

| Seed | Last adoption | Frames per node | Reading p50 |
| --- | --- | --- | --- |
| 101 | 27.45 s | 131 | 25 s |
| 102 | 11.42 s | 135 | 25 s |
| 103 | 11.72 s | 135 | 29 s |

At that size the baseline does not carry the load: over 50,000 messages were overdue in each run.

## Getting there

The first run formed no route, because nothing enabled adverts after a node had reconciled. The second
took 249 frames per node and delayed readings by up to 91 s. We guessed downward loops, which were
real (see [the campaign's bugs](bugs/bugs-random-campaign.md)) but fixing them changed little: 251 to 274
frames. The cause was a feedback loop. Congestion made links fail, failed links were declared dead,
and each death caused queries and route updates. Backoff that grows with failures, more time for a
neighbour that is still heard, and no query while a status is pending brought it to 76 to 80 frames.

| First backoff window | Frames per node | Last adoption | Reading p50 |
| --- | --- | --- | --- |
| 32 slots | 91, 93 | 2.60, 1.76 s | 0.06 s |
| 64 slots (chosen) | 76, 80 | 1.83, 1.77 s | 0.07 s |
| 128 slots | 60, 62 | 2.04, 1.92 s | 0.10 s |
