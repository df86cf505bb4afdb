# What is worse than at ea10695

Both programs ran the cases of `make bench` on seeds 801 to 810, or 801 to 803. They ran alternately at
861918b; a504637 then ran alone on the same seeds. The figures are medians in virtual time.
`headroom_100000` and `simulator_cost` were not run, and ea10695 did not run the traffic table.

| Figure | ea10695 | a504637 | Accepted for |
| --- | --- | --- | --- |
| Reading p99 during the rotation, `full_40000` | 0.56 s | 0.78 s | Current: the median fell from 0.17 to 0.093 mA, the busiest relay from 5.5 to 1.1 mA |
| Reading p99, `double_load_low_power` | 0.59 s | 0.83 s | The same |
| Reading p99, `full_load_gfsk_1m_low_power` | 0.84 s | 1.37 s | The same |
| Reading p99, `uneven_pumps_low_power` | 0.81 s | 1.28 s | The same |
| The higher p99 during `rotation_lossy` | 1.65 s | 2.03 s | The same |
| Reading p99, `synchronized_low_power` | 6.9 s | 20 s | The p99 current of a synchronized farm fell from 1.3 to 0.26 mA |
| Rotation frames per node, `full_40000` | 2.6 | 12.1 | Adoption in 1.18 s instead of 6.08 s. The old count omits announcements. |
| Last adoption, `full_40000_always_on` | 0.86 s | 1.36 s | One dissemination mechanism, tuned for the default power mode |
| Last adoption, `long_valley`; `holes` | 1.25; 0.60 s | 1.99; 1.00 s | The same |

These are regressions whose cause was not isolated:

| Figure | ea10695 | a504637 |
| --- | --- | --- |
| Reading p99, `full_40000_always_on`; `double_load` | 0.17; 0.20 s | 0.24; 0.40 s |
| `overload`: final throughput as a share of its peak | 89% of 55 a second | 83% of 66 a second |
| Routes after a cold start, `full_40000` | 5.35 s | 5.89 s |
| Flash life, `full_40000` | 10.4 years | 10.1 years |
