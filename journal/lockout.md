# Confirming an order, a restore and a lockout

## Hand-over

`submit` said "applied" once one node had the order, and 9 of 16 immediate kills lost it. Overheard key
offers would cost nothing, but a relay sends one before it has stored the order. A sealed status shows
only stored state, so the node queries two neighbours. It waits one reply timeout first, so that the
queries follow the key. On 300 processes, ten hand-overs took 0.28 to 0.49 s.

## Restore

| When to demand two witnesses | Verdict |
| --- | --- |
| At every start | Covers disk images too, but a restarted pump that reaches one honest controller would stop serving it |
| With a marker that `backup` writes | Misses `cp -a`, and the backups of 0.1.0 |
| **When a file's change time differs from the recorded one, or the flash image is missing** | Covers every copy. A `chown -R` is a false positive, which costs seconds. |

A controller's segment under a restored session proves nothing, because the thief can replay it. The pump
rejects it, and counts the answer to the new handshake. The first version replied to `confirm-restore`
before it had stored the result, which the test's immediate kill exposed. It also counted a witness of an
earlier state.

A restore also revived access tokens that had been replaced. Backups now omit them, and the node deletes those
of a plain copy. The station may start first, so it reads the file at each use.

## The farm's answer

Counting by assignment drops a controller whenever two pumps disagree about a move. So the site list says
who must confirm, and any pump's evidence counts. That needs sets of ids, not counts.

| Exchange, for 12 pumps and 40,000 controllers | Cost |
| --- | --- |
| Whole sets, every few seconds of a rotation (estimate) | 660,000 hop transmissions per rotation |
| A heartbeat every 30 s between all pumps (estimate) | 260 a second, for ever, on a few paths |
| **Changes to a table that outlives the rotation** | 352 updates and 47,000 hop transmissions per rotation, or 1.2 per node. None in the steady state. |

Hop transmissions are route costs, doubled for the acknowledgements.

Two guesses were wrong:

- That a pump's ids form runs. In a generated field they are interleaved, and at two bytes each the first
  transfer was still near its full rate after 88 s. With one byte for a single id it ends 98 to 131 s after
  a cold start, and takes 2,900 updates.
- That a lost route shows a partition. An idle route outlived a 60 s cut, and the cut-off pump kept saying
  "Yes" about the previous thief. A pump now probes the others, but only while a client asks.

A review found that the 60 s for which a probe counted still gave a wrong exit status: cut a pump off,
revoke a device elsewhere, and `lockout` succeeded there, about the previous state. The command now probes
every pump before it succeeds. No probe covers an order that is still spreading, so it also takes the ids in
question. The console keeps the 60 s, because it polls, and its answer names the devices that it covers.

## Measurements

Real processes: 3 pumps and 297 controllers, with a reading every 30 s. In eight rotations, the last node
adopted within 1.1 s, and the pumps said "Yes" 30.3 to 31.4 s after the hand-over. With 76 nodes and a pump
cut off, neither pump on the order's side said "Yes" in 70 s. All three did 29 to 31 s after the heal.

Simulated `full_40000.toml`, shortened to 120 s, before the wake-up wave:

| Seeds 1, 2 and 3 | With summaries | Without |
| --- | --- | --- |
| Last adoption, s | 5.6, 5.7, 6.6 | 6.1, 7.5, 6.0 |
| Last pump's "Yes" after the hand-over, s (to 1 s) | 40, 41, 41 | |
| Median current, mA | 0.1980, 0.1975, 0.1980 | 0.1977, 0.1974, 0.1977 |
| 99th percentile of the current, mA | 0.371, 0.370, 0.365 | 0.370, 0.372, 0.368 |
| Slowest reading, s | 12.1, 1.7, 1.8 | 1.8, 4.9, 1.8 |
| Batteries under five years | 182, 188, 191 | 175, 166, 172 |

So the answer trails the last adoption by 34 to 35 s, of which 30 s is the reading interval. The last row
extrapolates from 90 s, which probably include summaries that are sent only once.

The exchange between all pairs has since been replaced by [an overlay](summary-overlay.md).
