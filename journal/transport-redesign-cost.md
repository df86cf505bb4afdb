# What the new transport costs

**The question.** [Range reconciliation](range-reconciliation.md) and [compare-and-set valve commands](valve-compare-and-set.md) were built for
correctness, and the [model](corrected-model.md) changed at the same time. The figures of 0.3.0 therefore cannot show their cost.

**The method.** The baseline `59892d19` and `84bfd4e3` ran alternately on seeds 901 to 903, with the cases of `bench/cases.py`. The difference includes every
other change between them, such as the [safe start](safe-start.md). None of the 30 completed runs has a violation.

## Result

| Subject | Change from the baseline |
| --- | --- |
| Refill of an empty disk | **26 to 27 s longer in every seed, 8 to 10%.** The peak rate is no lower, so the time is lost outside the best 30 s. |
| Backlog after an outage | None that three seeds show: -9, +7 and -3 s. |
| Latency | None that three seeds show: the steady reading p99 moves by at most 2%, and the steady command p99 is 1 to 3% lower. |
| Steady current | The median is unchanged. The 99th percentile is **1 to 2% higher** in every seed. |
| Current in a run with a rotation | The median is **1 to 2% higher**, and the rotation's charge 2 to 4%. The busiest relay draws **12% more** in two seeds, and the same in the third. |
| Flash life | 0.1 to 0.2 years longer in every seed. |
| Adoption | The median is unchanged. **Seed 902 of `full_40000` takes 2.09 s instead of 1.63 s, and its slowest reading 8.2 s instead of 4.6 s.** |

The causes of the longer refill and of seed 902 have not been traced. Three seeds cannot tell whether that seed is a rare event of both versions or a regression.

The model costs far more than the transport. From 0.3.0 (seeds 801 to 805) to the baseline, the median adoption went from 1.28 to 1.62 s, the steady reading p99 from 0.60 to 0.88 s,
and the steady current from 0.103 to 0.121 mA, or from 0.251 to 0.335 mA at the 99th percentile. Every target that the new transport misses is also missed by the baseline, except the 2 s of the worst adoption.

## Every run

| Case | Figure | Baseline: 901, 902, 903 | New transport: 901, 902, 903 |
| --- | --- | --- | --- |
| `full_40000` | Last adoption, 126 to 130 hops (s) | 1.588, 1.626, 1.62 | 1.604, 2.088, 1.602 |
| | Each node's charge for the rotation (mC) | 12.74, 12.75, 12.68 | 13.31, 12.96, 13.05 |
| | Its airtime (ms) | 56.03, 55.59, 56.26 | 57.62, 55.52, 56.97 |
| | Reading p99 (s) | 1.062, 1.028, 1.044 | 1.068, 1.017, 1.033 |
| | Command p99 (s) | 1.032, 0.9917, 1.027 | 0.9842, 0.959, 1.09 |
| | The higher p99 during the rotation (s) | 1.16, 1.121, 1.137 | 1.187, 1.109, 1.156 |
| | Slowest reading during the rotation (s) | 2.808, 4.606, 3.613 | 2.982, 8.231, 2.779 |
| | Routes after a cold start (s) | 7.196, 7.109, 7.028 | 7.183, 7.271, 7.141 |
| | Current of the median controller (mA) | 0.2177, 0.2179, 0.2175 | 0.2215, 0.2197, 0.2203 |
| | Current of the 99th percentile (mA) | 0.5114, 0.4929, 0.5022 | 0.5199, 0.4935, 0.5034 |
| | Current of the busiest relay (mA) | 1.746, 1.871, 1.957 | 1.956, 2.089, 1.949 |
| | Flash life of the most worn controller (years) | 9.3, 9.4, 9.4 | 9.5, 9.6, 9.6 |
| `rotation_active_thief` | Last adoption (s) | 1.593, 1.616, 1.616 | 1.605, 1.668, 1.586 |
| | Traffic flows again (s) | 4.324, 5.312, 3.161 | 4.222, 4.189, 5.215 |
| `steady_40000` | Current of the median controller (mA) | 0.1207, 0.1206, 0.1208 | 0.1207, 0.1206, 0.1207 |
| | Current of the 99th percentile (mA) | 0.3443, 0.3345, 0.3348 | 0.3522, 0.338, 0.3395 |
| | Current of the busiest relay (mA) | 1.532, 1.683, 1.664 | 1.612, 1.687, 1.622 |
| | Controllers that last under five years at their first current | 277, 248, 264 | 283, 251, 252 |
| | Reading p99 (s) | 0.9089, 0.8813, 0.8815 | 0.8925, 0.8811, 0.8967 |
| | Command p99 (s) | 0.9477, 0.9067, 0.9421 | 0.9193, 0.8994, 0.9291 |
| | Flash life of the most worn controller (years) | 11.1, 11.4, 11.3 | 11.2, 11.6, 11.5 |
| `long_pump_outage` | Backlog cleared (s) | 207.6, 195.6, 194.5 | 199, 202.3, 191.8 |
| | Delivered per second in the best 30 s | 542.9, 559.3, 572 | 559.7, 568.9, 539.3 |
| | Command p99 (s) | 8.48, 7.813, 5.835 | 9.03, 7.543, 4.411 |
| The same with an empty disk | Backlog cleared (s) | 284.7, 266.9, 302.9 | 312.1, 294.1, 328.4 |
| | Delivered per second in the best 30 s | 514.1, 541.1, 520.1 | 524.9, 542.6, 526 |
| | Command p99 (s) | 10.62, 10.9, 8.564 | 10.78, 7.907, 6.038 |

## Not measured

`rotation_racing_thief` started last in each set of parallel cases, and reached the set's timeout after 122 to 149 s of wall time in all six runs. The other
thief case needs about 250 s, so that says nothing about either version.
