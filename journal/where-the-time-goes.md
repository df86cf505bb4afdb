# Where the time goes

**Questions that need more than one 32-core machine's spare time.** How long does each phase of a rotation take at full size, on
`full_40000` and on the district, and what do the nodes wait for? Does `district_tenth_year`, which takes 20 GiB and over 20 minutes of 32 cores, keep its promises?
Does each change that shortens a phase on a small field also shorten it with 40,000 nodes, on several seeds?

The machines of this job are the simulated nodes, on the modelled processor and radio. `fieldmesh sim --timing` traces each node's CPU and radio from the hand-over on,
and follows each completion back through the frames that caused it. [The manual](../docs/reports.md#timing) defines the phases and the activities.

## The limit

Every receiver is on, nothing contends or is lost, and each frame takes a shortest path over the field's usable links (`phase_limits.cpp`).

| One hop of | Counted as | On `gfsk-2m` |
| --- | --- | --- |
| The wave | A turnaround, a wake frame, the frame's handler and one hash | 0.58 ms |
| The order | The same with the order's bytes. The signature check and the flash write count once, because a node relays first. | 1.3 ms |
| The key | A turnaround, an offer with one wrap, the handler, three hashes and the key's flash write | 1.2 ms |
| A confirmation | A turnaround, a batch of one entry, the handler, and opening and sealing it. A pump also needs the airtime of its full batches. | 0.8 ms |
| A summary | The same with a full frame | 2.5 ms |

That limit ignores the battery: a receiver that samples every 18 ms cannot pass a wave on in less than [0.38 s](rotation-per-hop.md#the-wave) across `full_40000`.
With that in place of the 0.07 s, each later limit is about 0.3 s higher.

## First table

Commit 4598a633, seed 1. Times are seconds from the hand-over. Shares are of all nodes' time up to that phase's 90% mark.

**`full_40000`**: 126 hops. Readings take 0.27 s at p50 and 0.82 s at p99, and commands 0.29 and 0.83 s.

| Phase | Limit | 50% | 90% | Last | Computing | Sending | Flash | Waiting, and for what |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Woken | 0.07 | 0.50 | 0.69 | 0.86 | 5% | 2% | 0.4% | Asleep 68%, hold timer 11%, key 7%, order 4%, channel and neighbours 2% |
| Order stored | 0.20 | 0.58 | 0.77 | 1.06 | 5% | 2% | 0.4% | Asleep 62%, hold timer 15%, key 8%, order 4%, channel and neighbours 2% |
| Key adopted | 0.20 | 0.65 | 0.84 | 1.35 | 5% | 2% | 0.4% | Asleep 56%, hold timer 19%, key 8%, order 4%, other nodes 3%, channel and neighbours 2% |
| Confirmed at its pump | 0.33 | 1.48 | 1.97 | 5.40 | 5% | 2% | 0.2% | Other nodes 37%, asleep 24%, hold timer 16%, a reply 5%, channel access 4%, a sample 3% |
| Answer at each pump | 0.57 | 6.04 | 6.54 | 6.73 | 2% | 1% | 0.1% | Other nodes 78%, asleep 7%, hold timer 5%, a sample 2%, a reply 2%, channel access 1% |

| Critical path of the last, in ms | Starts at | Links | Computing | Sending | Flash | Channel access | A sample | A reply | Next hop | Timers | Why it was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Woken | 0 | 242 | 91 | 627 | | 144 | | | | | The far corner. Each link is a strobe until a neighbour samples. |
| Order stored | 0 | 210 | 277 | 245 | 9 | 296 | | 12 | | 214 | The far corner, and then a repair |
| Key adopted | 400 | 56 | 154 | 54 | 67 | 96 | | | | 567 | It missed every offer, and waited 527 ms for a neighbour's last repair. 99% had the key after 0.94 s. |
| Confirmed | 753 | 25 | 386 | 356 | | 47 | 739 | 1,928 | 849 | 336 | Its relays had gone back to sleep, and their strobes went unanswered, up to 1.1 s at one relay |
| Answer | 5,395 | 139 | 306 | 252 | 7 | 179 | 318 | 222 | 43 | | All 12 pumps waited for that one confirmation, and then for its summary to cross the field |

The nodes are almost never busy, so less work would gain little. Up to the key they wait for the wave, and afterwards for each other's radios.
The long tail of the confirmations, 3.4 s, is half of the operator's wait.

**`district_100000`**: 236 hops, 1 Mbit/s, 15% loss. Readings take 1.4 s at p50 and 82 s at p99, and commands 0.84 and 6.1 s. The trace ends after 60 s.

| Phase | Limit | 50% | 90% | Last | Computing | Sending | Flash | Waiting, and for what |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Woken | 0.16 | 0.92 | 1.45 | 2.89 | 3% | 4% | Below 1% | Asleep 57%, key 11%, order 8%, hold timer 6%, a sample 4%, a reply 4% |
| Order stored | 0.55 | 1.19 | 1.82 | 2.89 | 3% | 3% | Below 1% | Asleep 46%, key 12%, order 10%, hold timer 9%, other nodes 6%, a reply 5%, a sample 4% |
| Key adopted | 0.55 | 1.47 | 2.15 | 2.95 | 3% | 3% | Below 1% | Asleep 39%, key 13%, other nodes 11%, hold timer 9%, order 8%, a reply 6%, a sample 5% |
| Confirmed at its pump | 0.93 | 3.85 | 14.0 | 1,369 missing | 2% | 2% | Below 1% | Other nodes 75%, asleep 6%, a sample 5%, a reply 3% |
| Answer at each pump | 1.67 | None in 180 s | | | | | | Other nodes 84%, a sample 6%, a reply 3% |

The last tenth of the confirmations spent 6.6 s without a usable next hop, 5.3 s on unanswered strobes and 3.1 s waiting to be repeated. The largest cells were congested before the order came.

**`district_tenth_year`**, at 9b8f8acc and without a trace, took 16 core-hours and 30.7 GiB. The last adoption came after 6.3 s, and no answer in 360 s. The reading p99 was 301 s, with 35,706 violations.
Of the failed pump's readings, 24,385 reached no standby by the end.

**Question for the final runs.** Do the published figures hold at full size and under overload, on fresh seeds?

## Second table

Commit 811833e8, with [the awake mesh](awake-mesh.md) and the summaries' trees.

**`full_40000`**, seed 1 again. Readings take 0.26 s at p50 and 0.66 s at p99, and commands 0.29 and 0.84 s. The rotation costs each node 42 mC instead of 20.

| Phase | Limit | 50% | 90% | Last | Computing | Sending | Flash | Waiting, and for what |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Woken | 0.07 | 0.47 | 0.65 | 0.84 | 5% | 2% | 0.4% | Asleep 67%, hold timer 12%, key 7%, order 4% |
| Order stored | 0.20 | 0.55 | 0.73 | 1.01 | 6% | 2% | 0.4% | Asleep 60%, hold timer 16%, key 8%, order 4%, other nodes 2% |
| Key adopted | 0.20 | 0.62 | 0.80 | 1.02 | 6% | 2% | 0.4% | Asleep 55%, hold timer 19%, key 8%, order 4%, other nodes 3% |
| Confirmed at its pump | 0.33 | 1.30 | 1.63 | 1.96 | 5% | 2% | 0.2% | Other nodes 33%, asleep 27%, hold timer 17%, key 4%, a reply 4%, a sample 3%, channel access 2% |
| Answer at each pump | 0.57 | 2.67 | 2.83 | 2.95 | 4% | 1% | 0.1% | Other nodes 60%, asleep 16%, hold timer 10%, a reply 3%, a sample 2%, channel access 2% |

| Critical path of the last, in ms | Starts at | Links | Computing | Sending | Flash | Channel access | A sample | A reply | Timers | Why it was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Woken | 0 | 235 | 89 | 613 | | 140 | | | | The longest path |
| Order stored | 0 | 202 | 266 | 234 | 9 | 294 | | | 208 | A long path, and then a repair |
| Key adopted | 772 | 25 | 92 | 24 | 40 | 44 | | | 43 | Its pump was among the last to get the order |
| Confirmed | 782 | 30 | 98 | 43 | | 102 | 31 | 334 | 568 | A late key, the relays' holds, and unanswered strobes |
| Answer | 1,954 | 180 | 327 | 247 | | 154 | 20 | 242 | | The last summary crosses the field, at 5.5 ms a hop |

The first three phases differ from the first table only by chance: no change makes them faster.

| Seeds 1401 to 1405: median, worst | Last adoption | Goal | Lockout answer | Goal |
| --- | --- | --- | --- | --- |
| `full_40000` | **1.03, 1.55 s** | 1 | 2.98, **6.54 s** | 5 |
| `rotation_lossy` | 1.18, 1.38 s | 1.5 | 5.05, 5.25 s | 8 |
| `rotation_active_thief` | 0.99, 1.17 s | 1.5 | 3.13, 3.16 s | 8 |

Both worst figures of `full_40000` are of seed 1401, which was not traced. The other four seeds answered within 2.92 to 2.98 s.

**`district_tenth_year`**, seed 1401 and without a trace, took 35 minutes of 32 cores and 22.1 GiB. The last adoption came after 5.8 s, and still no answer in 360 s.
Readings took 1.4 s at p50 and 247 s at p99, and 13,657 of 799,072 were undelivered at the end. It had 3,471 violations. `district_100000` was not traced again.

## What stands in the way

The adoption is 5 times its limit, and the answer 5 times. Against the limits of a sampling receiver, about 0.5 and 0.9 s, they are 2 and 3.4 times.

| Obstacle | Measurement | What would remove it |
| --- | --- | --- |
| The wave | 0.84 s for 235 links. Of each link's 3.6 ms, 2.6 ms are a strobe that waits for a sample and a scan. | More frequent samples, which cost the steady current that already misses its goal |
| The key trails the wave | 0.15 s at the median: the strobes' end, a signature check, and 32 links of 7.5 ms from the nearest sealed pump, partly in parallel | A seal for every pump, or a cheaper check. So 99% adopt after 0.93 to 0.97 s, which leaves no room for a single repair. |
| One node in tens of thousands sleeps through the wave or misses every offer | It adopts 0.2 to 0.9 s after its neighbours, and sets the last adoption in about a quarter of the rotations | [Earlier repairs](awake-mesh.md#what-failed) cost more than they gained. Why such a node misses the tones is not known. |
| The relays' holds | 0.37 s of a typical confirmation's 0.67 s | Shorter holds lost batches, and merge less |
| A lost batch | At 20% loss, the last confirmation waited 2.3 s for its repetition | An acknowledgement, or an earlier ping |
| The summaries' hops | 5.5 ms against 2.5: a strobe, a backoff and the retries on lossy links | A backhaul between pumps |
