# `prune` deleted readings that were seconds old

**Found by** an independent test of the connectors. With a clock 400 days behind that was then corrected, a cutoff of 90
days ago deleted 30 of 40 new readings.

**Cause.** Pruning trusted every date after 2020. The stored times cannot tell a step from an outage.

**Fix.** The daemon records the host's boot and its wall time minus its uptime whenever either changes. Pruning adds
later steps, and the intervals around reboots, to each date.

**Rejected, and limits.** Steps between the messages of earlier versions are not recorded, and still count as age.

**Cost.** A host that was off for a month keeps a month more of readings, unless `prune` gets `--trust-clock`.

**Test.** `tests/blackbox/station/test_station_clock_steps.py` and `tests/station/prune_selection_test.cpp`.
