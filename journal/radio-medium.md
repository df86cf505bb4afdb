# Making the radio medium fast without changing its results

## Problem

A run of 40,000 nodes for 300 virtual seconds has a budget of 5 minutes on one core, protocol
included. `radio_benchmark` extrapolates to 41 million frames with receivers always on, and to 200
million with sampled listening, most of them announcements. Each frame reaches about 110 nodes above
-6 dB, of which about 25 can lock on.

The first version added each frame's power to all 110. I estimated 0.5 us per frame; it took 3.7 us
on an idle machine and up to 8.2 us on a busy one. The estimate counted instructions, and the cost
was cache misses: a function that only read two array elements took 3% of the profile.

Two decisions were made before measuring, so they have no comparison:

- Idle samples have no events. A receiver stores one listening period, and the next frame in range
  advances it and adds the energy of the skipped samples. Events would have numbered 375 million.
- Bursty loss has no state. The Markov chain is a Poisson process of redraws, generated by hashing
  the link and a time bin. Two protocol variants therefore see the same fades on the same seed.

## Steps

Nanoseconds of CPU per frame, for 4 virtual seconds on seeds 11, 12 and 13, with the versions run
alternately on a busy machine (load average 30 to 50 on 32 cores). Each row adds to the one above.

| Version | Commit | Always on | Sampling |
| --- | --- | --- | --- |
| Power added at every node in range | a03a844 | 8234, 7220, 6405 | 2919, 3385, 3942 |
| Interference computed on demand from a log of recent signals | 1beaf91 | 4618, 4398, 5341 | 2835, 2378, 2751 |
| Timing wheel instead of a binary heap | f054fbf | 6028, 3755, 4553 | 2608, 2103, 2270 |
| Requests and queues allocated while in use; fault tables skipped | 962fce8 | 4374, 3389, 3891 | 2030, 1612, 2180 |
| Prefetching and a branch-free first pass over the receivers | 8f4d361 | 3028, 2734, 2709 | 1390, 1609, 1759 |

All five versions gave identical frame, collision and delivery counts and mean current on all six
inputs. The second one at first did not: it visited receivers in another order and so consumed the
random numbers differently. Keeping links sorted by power turned a statistical comparison into an
exact one.

On an idle machine, seed 21, three alternating runs:

| Version | Always on | Sampling | Setup |
| --- | --- | --- | --- |
| a03a844 | 3673, 3831, 3536 | 2381, 2393, 2840 | 3.2 to 3.5 s |
| 8f4d361 | 1628, 1652, 1941 | 1132, 1172, 1662 | 1.1 to 1.6 s |

The medians extrapolate to 68 s and 237 s for 300 virtual seconds. With sampling, the medium alone
takes most of the budget, and its cost is nearly proportional to the number of broadcasts. No
function has more than 16% of the profile.

## Tried and not kept

| Option | Result |
| --- | --- |
| Nodes in spatial order, tried by sorting the benchmark's positions | 2943, 2143, 2520 and 1329, 1400, 1290 against the last row of the first table: 3% to 27% less. An earlier single run of each mode was 15% and 26% slower. Inside the medium it needs a second index space; a field generator that numbers nodes by position would get it for free. |
| Link-time optimization | Sampling: 1596, 1594, 1211 against 1532, 1548, 1595. Within the noise. |
| Huge pages for the heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | One run each, before prefetching: 2990 against 4394 always on, 2274 against 2123 with sampling. It is a setting of the process, not of this library. |

## Real time

The UDP protocol restates state instead of queueing commands, so one code path handles loss and both
kinds of restart. A frame stays in the radio's 8-frame queue until the node confirms it, which gives
a paused process the same backpressure as a busy CPU in the simulator.

With 1,000 clients in one test process on the busy machine, for 13.5 s, one run each:

| Load | Datagrams received | CPU of the medium | Maximum lag |
| --- | --- | --- | --- |
| Heartbeats only | 17,000 | 0.3 s | 0 |
| 2,000 broadcasts a second for 10 s | 311,850 | 5.4 s | 14 ms |

The 19,999 requests gave 19,999 results and 256,065 receptions.

## Bugs that tests found

- A caller's next call arrived 10 us before the callee was back from the data channel, where it had
  waited for a possible retry. The caller now waits for that return.
- AddressSanitizer reported `operator new` paired with `free` inside Asio 1.22, which selects its
  allocator by include order. The build now fixes the choice.
