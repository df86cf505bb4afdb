# A second control channel that a quiet field hardly pays for

**Problem.** [Interference on channel 0](bugs/busy-control-channel.md) stopped the traffic and the rotation in its area. The mesh must
survive the loss of any 4 adjacent channels, at any strength and duty, without a shared clock.

## Options

A sample costs 1 uC for the wake-up and 1.58 uC for its window. Only the last row was built; the others are arithmetic.

| Design | Cost in a quiet field | Why not |
| --- | --- | --- |
| Both channels in every sample | 4.8 uC a sample instead of 2.6: +0.065 mA | The current |
| Samples alternate between the channels | No current | A lone tone meets only every second sample, so the wake wave slows by up to half |
| A node moves when it senses a jam | Nothing | Interference of 3 to 7 dB cannot be sensed, but breaks most links. A node outside the area does not know that its neighbour cannot hear its answers. |
| **A rare visit, which becomes frequent on evidence** | 0.005 mA | |

The rare visit is the invariant: a sender that tries for 590 ms reaches any radio on channel 8. Jam detection, the flag in
broadcast strobes and the sender's memory only shorten that.

**Retries in a quiet field stay on channel 0.** A retry on channel 8 meets a rare visit once in 17 attempts, and makes that receiver
visit often for 100 s. At 5% loss every busy relay would do so for ever. So only a jam nearby, an earlier answer on channel 8 or a
suspect link moves a retry.

**The network tag is the checksum's initial value.** A tag in the strobes would have lengthened each by 8 us and left beacons, hellos
and wake frames unfiltered. A reading has no spare byte for one.

## Results

A strip of 700 nodes and 7 km with 3 km covered, the pump included; seed 1. Seconds.

| Interference | Last adoption | Reading p99 | Slowest reading |
| --- | --- | --- | --- |
| 0 to 3 | 0.66 | 1.97 | 2.7 |
| 0 to 3, half of the time | 0.61 | 1.76 | 2.7 |
| 0 to 3 at 7 dB | 0.61 | 6.62 | 15.0 |
| 1 to 4; 6 to 9; 12 to 15 | 0.52; 0.52; 0.55 | 0.78; 0.77; 0.73 | 1.4; 1.3; 1.3 |

**Cost in a quiet field** (1,500 nodes, 2 seeds): the median current rose from 0.101 to 0.106 mA. The reading p99 was 0.53 and 0.62 s,
against 0.54 and 0.59 s.

**Wrong guess: a search of a suspect link is too rare to matter.** It often succeeds because a long loss burst has ended, and then kept about 5% of a quiet
field on both channels. The first exchange on channel 8 now counts for only 3 s.

## Handshakes under interference that nobody senses

In random scenario 810034, 33 restarted nodes never rejoined under 7 dB of interference. A few beacons crossed their weak links, but every hello and reply stayed on channel 0:
only a link with a session becomes suspect, and so searches. A handshake now searches at every fourth failure, from the same budget.

| A node restarts 180 m from its neighbour; 40 seeds | Has the new key after 110 s | Typically after |
| --- | --- | --- |
| No search | 18 | 2 s |
| From the eighth failure | 38 | 9 s |
| **From the fourth** | 37 | 8 s |

The other three had no frame at all on channel 0, which [beacon searches](#sensing-bursts-and-searching-with-beacons) have since solved.

## Inferring a jam that nobody senses

**Problem.** Of 6,296 random scenarios, 46 had a violation, and 10 of those had lasting interference on channel 0. With all other events removed, three of four still failed.
Interference of 7 dB is below the threshold of the energy measurement, and bursts of 0.2 ms are no tones but look like congestion, which forbade every search.
One answer on channel 0 also erased a link's memory of channel 8, so each link started again from a suspect state.

Each cell is the reading p99 of two seeds, in seconds. The busy cell has 1,000 nodes, 167 readings a second, 1 Mbit/s, 15% loss and no interference.

| Design | 7 dB, low power (5302319) | Short bursts (5300107) | Busy cell |
| --- | --- | --- | --- |
| Before | 147, 318 | 241, 449 | 3.8, 3.0; two more seeds 3.0, 7.4 |
| Four repairs on channel 8 within seconds mean a jam of 100 s | 16, 23 | 162, 236 | Not run |
| The same, and searches on a congested channel | 14, 12 | 5, 14 | **21, 11** |
| Both only while over three quarters of the unicasts on channel 0 fail | 15, 15 | 18, 18 | 4.1, 5.5 |
| The same, for at least 5 s | 17, 28 | 25, 51 | 4.2, 3.9; 3.7, 3.4 |
| **The same, but the jam ends when channel 0 works, and has no timer** | 17, 29 | 22, 27 | 3.9, 4.1; 3.3, 4.0 |

The fastest design under interference took the collisions beside a busy pump for a jam. Even the last but one inferred about 36 jams in each run of the busy cell, and each cost 100 s.
So a wrong inference must be cheap: the chosen design keeps probing channel 0. The fourth row left the currents of a quiet field and of one with 20% loss within 2%.

**What remains.** With short bursts over a whole field of light traffic, the first readings still take up to 80 s, because a sender needs 32 failures. Before, almost none arrived.

**Withdrawn.** With 40,000 nodes and no interference, single nodes strobed for 2 s after a rotation, probably because one failing link had made them infer a jam.
With the inference, the last confirmation came after 3.4 s in the mean of 15 rotations, and without it after 2.3 s in that of 18. No searches for awake neighbours cured that as well (2.1 s),
but `cold_start_13333` had also become slower at that commit. `second-control-channel.patch` applies to the commit "Stop inferring a jam that the radio cannot sense".
A wrong inference was not cheap after all: on a leaf, which sends once in 30 s, it lasted until 22 unicasts had been answered. The fields of 1,000 nodes on which it was chosen had no rotation.

## Sensing bursts, and searching with beacons

The second design has no inferred state that could be wrong for long.

**Bursts can be sensed after all.** Energy that starts while the radio listens, and that it cannot lock on to, is no frame. The tone check ended at the first clear carrier.
It now waits for the rest of its 8 checks, and such energy counts as a tone. Congestion does not look like that, because its frames are locked on to.

**Weak interference needs a search, but not one for each link.** One beacon with strobes of 730 ms on channel 8 meets the visit of every radio in range, with no phase or session.
All of them use both channels for 6 s, in which the failing links move by the existing rules.

Each cell is the last adoption and the reading p99 in seconds, for two seeds. The line has 100 hops of 133 m on `gfsk-2m` under 7 dB, and the order comes 4 s after the interference.
The busy cell is that of the previous section, with a rotation.

| Design | 50 nodes, 250 kbit/s, bursts | Line | 5302319, p99 | Busy cell |
| --- | --- | --- | --- | --- |
| Before | None in 205 s; 208 | Not run | 147 | 0.6, 0.5; 1.6, 1.2 |
| Bursts are sensed, and nodes that probe search | Not run | 16, 17; 16, 21 | 166 | 0.6; 1.5 (one seed) |
| Also three repairs on channel 8 mean a jam of 100 s, which the strobes report | Not run | 11, 12; 21, 35 | 50 | **1.2; 6.0** (one seed) |
| Instead, a beacon search after 3 s of failures | Not run | 5, 7; 8, 8 | 55 | **1.2, 1.2; 6.3, 2.2** |
| **The same, but failures after a busy carrier count against it** | Under 15; see the test | 6, 9; 10, 9 | 51 | 0.5, 0.6; 1.5, 1.5 |

**Wrong guess: using both channels is harmless, or even adds capacity.** Broadcasts take twice the airtime, and awake receivers are away for a part of the time.
In a busy cell that causes the failures which renew the state. The third row spread over the whole cell, and raised its median current from 1.05 to 1.9 mA.

**A long countdown cannot be scheduled.** Two clocks drift by up to 58 us in 730 ms, and the guard time is 10 us. So an early strobe only makes the receiver visit often, and a late one gives the time.

**Cost in a healthy field** of 2,000 nodes on `gfsk-2m` at 5% loss.

| Figure | Before | After |
| --- | --- | --- |
| Last adoption, seeds 1 to 3 | 0.34, 0.47, 0.37 s | 0.34, 0.40, 0.37 s |
| Lockout answer | 0.60, 0.68, 0.64 s | 0.60, 0.66, 0.62 s |
| Median current without a rotation, seeds 1 and 2 | 0.0918, 0.0915 mA | 0.0925, 0.0921 mA |

The first two rows are from a build without the search of a node with at most 2 links. That search takes about 7 mC for each rotation, by arithmetic. Fields of 40,000 nodes were not run.

**Cost under faults.** A node without a route searches too, even if a fault and not interference is the cause. On 144 paired random scenarios, neither build had a late adoption.
The median ratio of the last first adoption was 1.00, and that of the reading p99 1.03. The geometric means were 0.90 and 1.14, but the second build had a few unrelated commits too.
Against a build with those, the slowest reading of seed 92 rose from 39 to 84 s, with about 200 searches among 98 nodes, and that of seed 96 from 3 to 14 s. These were not traced.
Skipping a search after a neighbour's is untried. With the fixes of [yards and floods](bugs/adoption-deadline.md), the firmware grew by about 3.2 KB, and by under 100 bytes of RAM.

**What remains.** Two parts that each have a pump, and whose only links have been broken by weak interference since their nodes booted, find each other
only through a node with at most 2 links: 2 of 40 seeds of `test_rotation_crosses_a_link_that_was_never_heard`, an expected failure, miss the order. A search by every node would add about half to the charge of a rotation.

**Tests.** `ShortBurstTest` and `InterferenceTest`.
