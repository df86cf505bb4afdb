# The simulator: charged time, power loss inside a handler, and cost

## Problem

The core's calls block: a handler verifies a signature for 30 ms, writes flash and then starts a
transmission. The simulator must place each of those at its own virtual time, let a power loss
fall between any two, and run 40,000 nodes for 300 s in 5 minutes and 8 GiB.

## Time inside a handler

Only the third option was built, so the first two have no measurements.

| Option | Assessment |
| --- | --- |
| A fiber per node that yields at each charge | Exact, but adds a stack per node and a switch per hash, and a kill must unwind code that is compiled without exceptions. |
| Apply everything at the end of the handler | No kill can land inside a write, and a cancellation issued before a signature check would act 30 ms late. |
| Run the handler at once, and defer each effect to the CPU's time | Chosen. A kill voids the pending effects by advancing a counter. |

The disk cannot be deferred, because a handler reads its own writes. It saves a copy-on-write
checkpoint before each operation that lies beyond the next scenario event, which is the earliest
time at which a kill can come. Almost no operation does, so the common path copies nothing.

Node timers are in a tournament tree with one leaf per node. A node moves its deadline after almost
every frame, which would fill a lazily pruned heap with stale entries.

## The thief

Reading session keys from the firmware's memory would need accessors in the core, and is impossible
for a separate process. The adversary derives them from the stolen private key and the recorded
handshakes instead. That works because the neighbour handshake has no ephemeral key. If it gains
one, the secrecy control will fail and the thief will need the firmware's ephemeral secrets.

Mistakes:

- The thief kept a node in its list of victims after that node was stolen and revoked, and offered
  it keys. Random seed 27 reported that as a leak. No promise covers a key that an unreported
  insider gives away, so the thief now attacks only honest nodes.
- With broadcast key offers, the control opened only part of the wraps (18 of 31 on seed 27, none
  on seeds 16 and 17). The rest were bound to states that the thief had itself invented with forged
  orders, and that it had not added to its candidates. With them, all open on the 8 seeds rerun.

Found in the core by the first runs:

| Defect | Found by |
| --- | --- |
| No node ever advertised a route | The first run of `standin_1000`: 0 of 4,990 readings delivered |
| A pending hello was still sent to a node after its revocation | `revoked_addressed`, in the sinkhole test |

## Cost

All figures are for the protocol with unicast wraps and receivers always on, on an AMD EPYC host.

| Run | Frames | Wall time | Peak memory | Load on 32 cores |
| --- | --- | --- | --- | --- |
| `standin_1000`, 272 s (2d0e327) | 0.79 million | 12.1 s | 109 MiB | about 27 |
| 10,000 nodes, first 6 s (297c052) | 1.82 million | 23.7, 24.1, 25.0 s | 681 MiB | idle |
| The same with huge pages, run alternately | 1.82 million | 21.7, 20.9, 24.4 s | 686 MiB | idle |
| 10,000 nodes, first 16 s (0c05859) | 4.44 million | 72 s | 967 MiB | about 30 |
| 100,000 nodes, first 5 s (15382ff) | 15.8 million | 505 s | 6,671 MiB | 30 to over 110 |
| `full_40000_always_on` (15382ff) | unknown | stopped unfinished after 15 CPU minutes | 3.5 GiB until then | 27 to over 110 |

The 5-minute target is missed with this protocol. Its first 16 s cost 440 frames per node, which at
13 µs a frame is almost 4 minutes for 40,000 nodes before most of the traffic. The expectation that
the event queue or cryptography would dominate was wrong. The profile is flat, and small accessors
rank high in it, which points to cache misses: consecutive events belong to unrelated nodes.

| Share of a 6 s profile in the traffic phase, 40,000 nodes | |
| --- | --- |
| Medium | 48% |
| Simulator, audit and recording | 22% |
| Core | 19% |
| Cryptography, allocator and the rest | 11% |

Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) gain 10% in the median, with overlapping
ranges, so at first the simulator had no allocator of its own. A hash map in the recording and a per-node
lookup in the audit took 1.8% and 1.2% of a profile and were removed; that gain was not timed.
The remaining levers are fewer frames in the protocol, and running events in spatial batches.

## Cost with data channels and low power

Calls and announcements multiplied the frame count. Profiles at 061e9a2, on 10,000 nodes for 50 s:

| Mode | Frames | Wall time | Largest costs |
| --- | --- | --- | --- |
| Always on | 7.2 million | 57 s | Medium 27%, core 27%, libsodium 20%, simulator 18%; no function above 5% |
| Low power | 54.9 million | 294 s | Recomputing interferers' signal levels: 48% of a 3 s sample |

A pointer chase on the loaded host took 18 ns per load within 2 MiB and 160 to 200 ns from 8 MiB
on. Its L3 cache was effectively absent, so every dependent miss of L2 counts.

Each row is one run per version on that host, at a load of about 20 to 45 on 32 cores. Differences
below 10% are within its noise.

| Change | Input | Before | After |
| --- | --- | --- | --- |
| A table of interference powers per receiver (28482ad) | `split_and_heal` | 31.2 s | 22.0 s |
| Huge pages with glibc's allocator (not kept: it needs an environment variable) | 10,000 always on | 54.1 s | 45.6 s |
| Huge pages with mimalloc (a8ba3f6) | the same | 54.1 s | 43.3 s |
| Prefetching each layer's leading members (6246fe3) | the same | 45.2 s | 48.5 s |
| Prefetching the next radio; no end event for an unheard frame (fdca5c0) | the same | 48.5 s | 44.5 s |
| A 4-ary timer tree, contiguous nodes, a filter and memo instead of the power table, and smaller items (3220c9a) | | not timed alone | |
| One cache line per slot of the timing wheel (7c5bb48) | 10,000 low power, first 5 s | 25.5 s | 23.3 s |
| Prefetching three events ahead instead of one airtime (a446880) | the same | 23.3 s | 22.6 s |

The last five together, on an otherwise idle machine, for 10,000 nodes and 35 s. The versions
alternated, and the four variants of a version ran concurrently.

| Version | Always on | Low power |
| --- | --- | --- |
| b8b76db | 32.2, 31.8, 32.9 s | 57.3, 65.6, 57.4 s |
| d24f5ac | 27.8, 32.5, 28.1 s | 50.4, 57.6, 53.1 s |
| b8b76db with link-time optimization | 31.5, 33.4, 31.1 s | 55.6, 60.9, 56.1 s |
| d24f5ac with link-time optimization | 27.6, 34.3, 28.7 s | 48.4, 54.2, 51.9 s |

All histories of a mode in that table are byte-identical. For the first two commits, frame and
collision counts were compared and are equal.

Wrong guesses:

- Prefetching the firmware was expected to be the largest gain, and alone it gained nothing. The
  core's share fell from 21% to 19%, and the prefetching took 3%.
- The power table was slower than the computation with receivers always on: its function took 7% to
  9% of the profile, almost half of it on one load. It is now a Bloom filter and a 96 KiB memo.
- Link-time optimization gains at most 7% and nothing with receivers always on, so it is not used.

Not built: memoized AEAD (Mbed TLS is 4% to 5%, and only opening could be saved), a cheaper nonce
audit (1%), and numbering generated nodes by position, which would give the protocol ids that are
more regular than a real field's.

`full_40000_always_on` then took 413 s and 3,108 MiB on the loaded host, and a median of 492 s in the
benchmark. The profile was flat, so the remaining option was several threads.

## Regions on several threads

A radio prepares each frame one turnaround, 60 µs, before it starts. Regions around the pumps therefore
run in windows of that length, and exchange their border frames in between. A full run has 4.3 million
windows of 50 to 70 µs of wall time, too short for a thread to sleep, so the workers poll.

Each change by itself, on 10,000 nodes and 4 pumps, always on, for 50 s. The host had a load of 27 to
38 on 32 cores, and one binary took between 34 and 50 s, so only differences above 20% are significant.
The first five versions ran concurrently, as did the next three; the last two alternated.

| Change | Threads | Wall time of three runs, s |
| --- | --- | --- |
| Before (092c905) | 1 | 63.5, 40.6, 42.3 |
| The array of nodes in huge pages (40fe221) | 1 | 60.7, 43.0, 44.4 |
| The timing wheel's entries in a pool (1fb92ef) | 1 | 58.8, 38.9, 45.7 |
| Links, identities and secrets computed in parallel (3e77255) | 1, after the setup | 54.6, 33.9, 38.9 |
| Prefetching for a beacon's receivers (c2d4436) | the same | 49.6, 42.1, 34.6 |
| Regions (ff841ba) | 1 | 42.6, 41.8, 39.4 |
| Simultaneous events in the field's order, for correctness (098a751) | 1 | 44.1, 37.3, 44.9 |
| One signal list per channel (a3e565a) | 1 | 43.5, 39.5, 43.6 |
| Regions that any idle thread takes (a6520af, with 21% more frames) | 4 | 31.3, 29.2, 27.5 |
| Each region on one thread (c8b21bd) | 4 | 27.3, 27.2, 25.7 |

Only the threads are a clear gain. The parallel setup and the fixed assignment were faster in all three
pairs, by 7% to 15% and by 7% to 13%. The other gains are within the noise at this size.

Not kept: wheel slots of 8 µs instead of 1 µs, to touch fewer cache lines. On 10,000 nodes in low power,
side by side, it took 74.3, 77.0 and 62.8 s against 78.2, 65.6 and 65.2 s.

### What limits the speedup

Timing each region in each window of `full_40000_always_on` gives the critical path for any number of
threads. In seconds per 5 virtual seconds:

| Phase | All regions | 4 threads | 6 | 12 | Measured on 4 |
| --- | --- | --- | --- | --- | --- |
| The first 5 s | 163 | 54 | 39 | 25 | 59 |
| Idle | 2.5 | 1.9 | 1.9 | 1.8 | 2.2 |
| Full load | 7.2 | 3.6 | 3.1 | 2.7 | 4.3 |

The barrier itself costs under 5%. The limit is that a window holds few events: one beacon, with all
its receivers, takes about 100 µs in one region while the others wait. Longer windows were not built.
They need a bound on each region's next border frame, and by a rough estimate some region sends one
in almost every window.

More threads still help, so the default rose from 4 to one per core. Single runs, in 3.6 GiB or less:

| Scenario | Threads | Load | Frames | Wall time |
| --- | --- | --- | --- | --- |
| `full_40000_always_on`, seed 101 | 4 | about 30 | 74 million | 301 s |
| The same, seed 102 | 6 | about 28 | 74 million | 217 s |
| The same, seed 301, beside five meshes of 1,000 processes (af377c6) | 6 | about 20 | 69 million | 251 s |
| `full_40000`, seed 102 | 6 | about 22 | 225 million | 287 s |

In low power, 58% of the CPU time is polling, and no other function exceeds 2%.

### Few or busy cores

A polling thread that shares its core would stall the others, so the pool measures its CPU time every
50 ms and drops a thread if 0.4 cores are missing. 6,000 nodes and 12 pumps for 11 s, on two cores:

| Other processes on those cores | `--threads 1`, s | Default, s |
| --- | --- | --- |
| None pinned; alternating runs | 30.6, 28.3, 27.4 | 15.0, 18.8, 16.2 |
| 4 busy loops; alternating runs | 61.6, 95.3, 76.8 | 76.0, 105.9, 80.1 |
| 2 busy loops; both runs at once | 74.4, 65.0, 71.3 | 71.9, 64.4, 70.9 |

The second row suggested a cost of 4% to 23%, but its runs met different background loads. Side by
side, wall time and CPU time are equal within 4%.

## Regions without a barrier

At 85575bd, `full_40000` took 454 s on 8 cores, and three cases did not finish in 43 minutes. The
suspects were a long drain, a serial phase of the harness and lost threads. A line of counters per
virtual second showed that the unfinished runs were [storms of the protocol](route-storms.md). The drain
took 8 s, and the checks 2 s. On one thread, 85575bd was only about 12% slower than ea10695 once the
medium's changes below were in: 115 against 103 s for 10,000 nodes.

| `full_40000`, seed 601, at 85575bd | Wall time | Sum of the regions | Cores in use, of 8 |
| --- | --- | --- | --- |
| Setup and the first 35 s | 174 s | 600 s | 3.4 |
| The other 85 s of the warm-up | 83 s | 146 s | 1.8 |
| 158 s of traffic | 196 s | 380 s | 1.9 |

Of the 454 s, 57 were serial sampling of every node's charge and routes, 17 serial reports, and 17 the
serial exchange of signals. The rest waited at 4.7 million barriers for the slowest thread, and four
threads had two of the 12 regions.

Each region now publishes a clock, and runs until it is one turnaround ahead of the slowest region that
reaches it. A thread that is blocked tries its other regions, and then those of other threads. The
reports of one batch are a task of the next, and samples are read region by region on all threads.
Each region's events keep their order, so the history of that run is byte-identical. With an attacking
thief it differs, because the recording that the thief reads is updated at other instants.

Three seeds, each on its own 8-core virtual machine and with another order of the programs. The last two
rows have identical histories.

| `full_40000` | Wall time, s | Million frames | Memory |
| --- | --- | --- | --- |
| ea10695 | 266, 256, 265 | about 240 | 3.6 GiB |
| 85575bd | 394, 415, 401 | 259 | 6.4 GiB |
| 197fa4f with b033ee9 | 246, 238, 238 | 259 | 6.4 GiB |

The first 4 s of 40,000 nodes, with the setup; one run each, and two of the first row:

| Variant | Wall time, s |
| --- | --- |
| Clocks published 3 times per turnaround, batches of 2 ms, stealing after 64 polls | 23.9, 22.2 |
| Once per turnaround, which is a barrier among neighbours | 25.8 |
| 6 times (kept) | 21.1 |
| No stealing | 27.3 |
| Stealing after 8 polls | 22.7 |
| Batches of 8 ms (kept, except with an attacker) | 19.6 |

A revoked node is a thief, and regions with a thief shared one thread, so `rotation_50_ids` and
`rotation_1000_ids` had been serial from their order on. Thieves of a run without attacks no longer use
the shared adversary. Attackers in several regions still need a barrier every turnaround.

The tests of the regions and the pool pass under ThreadSanitizer.

### One thread

10,000 nodes for 10 s after a cold start. The variants of a row ran side by side on 8 cores. Copies of one
program differed by up to 17%, so only the last row and the cost of no prefetching are significant.

| Change | Before, s | After, s | Kept |
| --- | --- | --- | --- |
| Event hints without a store-forwarding stall, and a branch-free scan for interferers | 65.8, 58.2 | 63.1, 56.1 | Yes |
| Prefetching only a decoder's radio and receiver | 63.1, 56.1 | 60.4, 52.5 | Yes |
| Not prefetching the sender of a frame | 63.1, 56.1 | 63.2, 53.9 | Yes |
| No prefetching of events | 63.1, 56.1 | 73.8, 67.5 | No |
| Link-time optimization | 63.0 to 69.9 | 60.7 to 71.1 | No |
| The same with a profile of `standin_1000` | 71.2 to 80.5 | 60.7 to 67.8 | As `make build-profiled` |

The core no longer prefetches for the simulator. The harness now finds the components of the firmware by
their references to each other, and prefetches 64 addresses per frame. For 10,000 nodes and 104 s, side by side, that
took 57.9, 61.3 and 64.0 s to 52.1, 58.3 and 53.2 s on 4 threads, and 138 to 152 s to 133 to 138 s on one.

One report for all revocations of an order took a run with 999 ids from 74.0 and 69.0 s to 72.3 and
66.8 s on 4 threads. The profile stays flat: no function has 4%, and the first 35 s take over half of the time.
What remains is the number of frames in a cold start, and a lookahead of 60 µs that is shorter than the
wall time of one beacon's receivers.

## Equal regions that stay on their threads

`district_100000` did not finish in 15 minutes on 32 threads. Most of that was [the protocol](district.md). A line of
counters every 5 virtual seconds showed two causes in the simulator: the region of the largest pump was busy for 97% of
the wall time, and the event queue, which fits in L1, was the hottest code. Threads stole regions every few
microseconds, and each theft moved the region's data to another core.

The field is now bisected into rectangles of equal node counts. A thread runs a range of them, and the ranges follow
the measured costs every 50 ms. Signals cross a border through one queue per pair of regions, without a lock. A signal
that no receiver of the region can lock on to goes straight into the interference log, with no event.

The first 10 s of `district_100000` on 32 idle virtual cores, without the setup; one run each, with the same protocol:

| Regions | Clocks published per turnaround | Wall time, s | Sum of the regions, s |
| --- | --- | --- | --- |
| One per pump, with stealing (baf11e8c) | 6 | 53.5 | 1,447 |
| 3,125 nodes, one per thread | 2 | 39.8 | 862 |
| 1,560 nodes | 2 | 35.9 | 844 |
| 800 nodes | 2 | 38.2 | 881 |
| 800 nodes (kept) | 1 | 36.4 | 863 |
| 400 nodes | 2 | 35.1 | 871 |

Three alternating runs of the first 5 s, with the setup, took 42.0, 39.5 and 36.4 s at baf11e8c, and 26.0, 24.3 and 22.5 s with
all changes of this section. The protocol of the latter sends 30% more frames in that time.

The last four rows do not differ significantly. The goal of 3 times was missed: the threads are now busy for 75% of the
time, and a frame still costs 5 to 8 µs. Counting the events of 800 nodes for 97 s shows why:

| For 2.9 million frames | Million |
| --- | --- |
| Starts and ends of frames | 4.7 |
| Timers of the tone detector, after a preamble | 7.7 |
| Other timers of the radios | 5.1 |
| Receivers that decode a broadcast strobe | 13.1 |
| Frames and results that reach a firmware | 0.4 |

These are events of the production MAC, so the simulator cannot skip them.

Not timed alone: a timing wheel of 1 ms instead of 4, into which distant events move in time to be prefetched, and a power
memo that is sized to the region. `take_due_timer()` fell from 3.0% to 1.3% of a profile and `push_event()` from 3.1% to
1.7%, but the heap of distant events costs most of that again.

On a host that took 1.3% of the CPU time from every virtual core, the governor dropped a third of 32 threads. Its
tolerance now grows with their number.
