# What the fixes since 0.4.0 cost the main job

**Problem.** The lockout answer now needs a census and evidence from every pump, and the route table and the summaries' timers have changed. None of that may slow a rotation.

**Method.** ff148ba6 and 4765ea11 ran alternately on an idle host of 32 cores, with the same new seeds. Each cell is before, after.

| `full_40000`, seed | Last adoption, s | Lockout answer, s | Reading p99, s | Charge, mC | Median current over the run, mA |
| --- | --- | --- | --- | --- | --- |
| 7301 | 1.57, 1.00 | 3.04, 2.95 | 0.661, 0.680 | 41.9, 42.0 | 0.415, 0.417 |
| 7302 | 1.13, 1.01 | 3.10, 2.95 | 0.643, 0.643 | 41.8, 41.8 | 0.414, 0.414 |
| 7303 | 1.04, 0.98 | 2.89, 2.83 | 0.668, 0.673 | 41.9, 42.0 | 0.416, 0.417 |

No run had a violation. No change aimed at the adoption, so its difference is probably chance. The current is 0.2 to 0.4% higher.

| Recovery, seeds 7301 to 7303 | Violations | Frames a second and node in the last 40 s | Median current, mA |
| --- | --- | --- | --- |
| [32 of 64 pumps fail](bugs/evicted-route-counts-to-infinity.md) | 88 to 191, 0 | 284 to 295, 21 to 25 | 2.7 to 3.3, 0.79 to 0.85 |
| [Cold start of 48 pumps](summary-backlog.md) at 250 kbit/s | 18 to 70, 0 | 87 to 98, 7.8 to 9.4 | 6.6 to 6.9, 0.51 to 0.92 |
| 28 pumps restart after 5 s | 0, 0 | 8.1 to 10.3, 7.3 to 7.7 | 1.5 to 2.2, 1.3 to 1.5 |

In the last row, 0.4.0 recovered by itself with these seeds, unlike with seed 1.
