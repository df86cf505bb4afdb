# Checks of the recovery, and random scenarios at the limits

## Problem

No check failed a mesh that never gave a lockout answer, or that stayed in a [storm](bugs/summary-storm.md). No random scenario had over 3 pumps or a revocation history.

## Which seeds get the new scenarios

| Option | Verdict |
| --- | --- |
| Seeds from 100,000,000 on | Nobody picks those by chance. |
| All seeds, with the named ones frozen as files | The journal names several hundred. |
| **One last digit, except the seeds already named** | Any range gets a tenth. The digit 5 needed 14 exceptions and two ranges. |

A run with 36 pumps cost ten times the mean, a third of it in the polls of the lockout answer. So large pump counts are rare, and a field of few controllers for each pump is polled up to 8 times less often.
**A mistake:** at first that interval had no upper bound, and reached 14 s. It did expose [a question that never ends](bugs/lockout-question-never-ends.md).

## The undisturbed frame rate

The rate before the first event includes the cold start, and the lasting faults are missing from it. So a second simulation has only those faults.

| Variant, on the same 40 seeds and a busy machine | CPU seconds a seed | Failures of `frame_rate` |
| --- | --- | --- |
| No check | 3.9 | |
| Thieves attack in both runs | 6.4 | 1. Answers to attacks were up to 300 times the idle rate, which would hide a storm. |
| **Thieves are switched off when all else is complete** | 5.2 | 3 |

Two of those three had a backlog that trickled over a link too weak to count as usable, and in the third one node probed such a link. The first case is now exempt, and 30 frames a second are allowed for the second.
An update that still spreads is exempt too. After a forged acknowledgement, nodes ask for confirmations for 10 minutes by design. That gave seed 24000035 a ratio of 1.8, so an attack adds one frame a second and node to the allowance.
A storm that only attacks sustain is not seen, nor is one that starts after a quiet minute of the drain.

Both checks fail on injected faults in `recovery_checks_test.cpp`, and on [the product](bugs/blackout-of-many-pumps.md).

## The exemptions that an audit called too wide

Each change has a test in `traffic_exemption_test.cpp`.

| Exemption | Now |
| --- | --- |
| A pump that waits for witnesses | Its neighbours count towards the 8, whoever their pump is, and 20 s of a quorum end the wait. Distant controllers of other pumps do not count, because they never talk to it. |
| Interference on 5 adjacent channels | Only if it hits 95% of the frames, and only the links that it makes unusable |
| 60 s after any fault | Not if it only concerns controllers far from the path. A heal, a pump's fault, an attack and a disturbed link still extend every deadline: they move routes or backlogs in ways that hop counts do not bound. |
| An overloaded pump | It has a deadline at half its capacity, and must keep a tenth of that capacity. The eighth of a channel in low power stays: it must also hold for a pump with one neighbour, not only for a grid. |
| Failover | A move, theft or reassignment excuses only from its own time on, and a loaded standby no longer excuses the other. Two pumps that are each over half loaded still have no deadline, since the standby is then overloaded. |
| A refill | A pump's refills must bring a reading every 2 s on average. |

| Changed test in the audit | Now |
| --- | --- |
| `ThiefThatRenumbersFrames*` | Each seed must also stay below 1.5 times its messages. The 16 seeds have 55 to 215 duplicates for about 180, so the first limit of 100 was wrong. |
| `FullOrderLogFetchesCompactingOrder` | One seed, with the order of arrival forced |
| 8d9eeae7: 220 orders, scattered ids, the largest unpacked order | Reviewed by a model that did not write it. Accepted: packing had made the old workloads smaller, and no bound changed. |
| 5e790295, 18ef3861, 3f3a40e2: two keys in a rotation, a blocked link, a polled time | Reviewed likewise. Accepted: the counts and key ids are still exact, and the block and the poll only place the fault. |
