# Summaries that do not answer congestion with more traffic

## Problem

[The storm](bugs/summary-storm.md). A temporary trace of each segment and publication showed what sustained it, on `oqpsk-250k`:

| Field | What it showed |
| --- | --- |
| 60 nodes, 28 pumps, off for 5 s | 4.2 selected links for each pump instead of 2.4. The long ones carried 70 version lists a second. |
| 100 nodes, 48 pumps, cold start | 3 challenges a second, for ever, to refine time bounds that the congestion had made inexact |
| 384 nodes, 128 pumps, cold start and an order | Each summary had 127 echoes, or 7 fragments. One round is 115,000 fragments, or 100 s. The order's results repeated the echoes. |

## Options

Simulated, one run of seed 1 each. The rate is frames a second and node at the end of the run; 8 is undisturbed. The rows add up.

| Change | 28 pumps, rate | 48 pumps, rate | Lockout of 64 pumps, s | Of 128, s |
| --- | --- | --- | --- | --- |
| None | 68 | 91 | 45 | None in 158 |
| No direct link to a pump whose summaries arrive, and at most 4 | 7 | 9 | | |
| No roll call for a lost link to such a pump. **No effect; not kept.** | 7 | 9 | | |
| The timeout covers the time that a link takes for all latest summaries | 7 | 7 | 42 | 118 |
| A link slows down with the channel's queueing delay. **Not kept.** | 81 | 8 | 46 | None in 158, at a quarter of that slowing |

**A wrong guess:** that slower links would relieve the channel. They made the answers miss their timeouts, and the storm returned through the refinement of bounds. So the first rule had only
moved the threshold. The slow links stayed in the experiment as a stress, until the mesh recovered with them too:

| Change | 28 pumps, rate | The same with slow links |
| --- | --- | --- |
| As above | 7 | 81 |
| **No automatic challenge, direct link or verdict during a backlog** | 8 | 9 |

The backlog counts only the latest summary of each pump, so a stolen pump cannot feign one alone. It replaced the first rule. Taking the channel's delay for a backlog too gained little (a median of 4.1 mA against 4.5, with 200 nodes and 24 pumps),
and would stop all repairs at a pump that is always busy.

The census of the lockout answer then arrived, and made the large fields worse. Five of 64 pumps had signed their results before they knew every table, and each question challenged all 63 pumps for that.

| Change | 64 pumps: lockout, s; median mA | 128 pumps: lockout, s |
| --- | --- | --- |
| The backlog and the census | 75; 3.2 | None in 158 |
| The timeout falls only as time passes | 70; 3.1 | |
| A question challenges only the pumps that it waits for | 79; 2.2 (seed 2: 40; 1.6) | |
| **One boot echo** | 17; 1.1 (seed 2: 24; 1.2) | None in 158, with a question at every pump |

| How to shorten the echoes | Verdict (by reasoning; only the last was built) |
| --- | --- |
| Tokens of 4 bytes | 4 fragments instead of 7, and a replay succeeds once in 2^17 summaries |
| The echoes as an attachment | Results overtake them, but the volume stays |
| One pump echoes all, and the others echo it | A third round, and a single pump to depend on |
| **A hash of all clock ids, and a byte for each hold time** | 2 fragments. It needs equal sets of boots, which the overlay converges to; otherwise the usual challenge follows. |

## What remains

A question at every pump at once can still make each start a roll call, whose echoes are explicit. With 200 nodes and 24 pumps, the rate takes 5 minutes to return after a power cut, because the
statuses change and the direct links of the first minute stay.

**A strip,** which [statements and clock echoes](statements-and-clock-echoes.md) later fixed. An independent test of this change put 48 pumps on 4,156 x 461 m, and restarted 30. The rate stayed at 50 to 60 frames a second and node, and no lockout answer came in 700 s.
A trace shows 3.5 links for each pump instead of 2.7, of up to 18 hops, opened for pumps that the first minutes had made unreachable. Their version lists alone are 85 segments a second, which all share
one channel, while the backlog counts only summaries and so looks small. To try: a budget for all links of a pump, in hops. The test is `test_strip_of_many_pumps_answers_after_a_power_cut`.
