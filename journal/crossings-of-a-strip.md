# The crossings of a congested strip

## Problem

31 of the 36 [late scenarios](bugs/late-messages-on-strips.md) of one campaign are strips, and 26 of those have 440 nodes at 250 kbit/s. One random seed in 100 is such a strip.
A temporary trace of every hop showed where their 120 s go. An idle strip takes 5 s to cross, and a busy one 15 to 35 s. No relay is the bottleneck: in most runs none has over 2% of the waiting.
A hop takes 100 to 230 ms, mostly in loss bursts and behind the trains of packets that they form. So the time is the number of crossings times the load, and most of the load is handshakes.

| Seed | What a late message waited for | Change |
| --- | --- | --- |
| 1200380 | Three pages, each as a better clock sample: 90 s, to go from a delay of 17.4 s to one of 16.3 s | A congested pump says so in its reply, and the controller then uses the handshake's bound. |
| 1218963 | A restarted pump rejected 310 segments to get 8 witnesses, and each reject ended a session | It challenges few distant controllers. |
| 1218963 | Valve queries, repeated after 4, 8 and 16 s, took a quarter of the hops | The interval follows the route's cost. |
| 1218963, 9100791 | A message overtook its page, opened under the earlier position, and was dropped as not requested | The pump holds it. |
| 9100791 | A page was discarded twice, although the pump's answers to later segments showed that it was missing | Such an answer proves its loss. |
| 3005597 | A timeout, a probe and its answer, before the lost message was repeated | A long route repeats the message. |
| All | Repeated replies, commands and pages, whose originals were in transit | A congested pump waits for its measured round trip, and the first page for that of the handshake. |

## The clock sample

Accepting any slow handshake [was undone before](bugs/clock-sample-delays-first-readings.md), because two stalls then gave a wrong time, and a controller cannot tell a stall from congestion.
A rule by the route's length has the same flaw. The pump can tell: it sees the round trips of all handshakes. Only 8 slow ones of different controllers within 30 s set the flag.
The send time is then late by the shorter of two crossings instead of four, and `sent_error_us` still bounds that. A stall that delays 8 handshakes also sets the flag, and a second stall can then make a time late by the shorter stall.

## Results

The 15 strips of the table are 13 that failed and two that had failed earlier. They were also used to find the causes, so they overstate the gain. Single runs vary by a factor of two.
The checks are those of 0.4.0.

| Build | Late runs | Late messages |
| --- | --- | --- |
| Before | 13 | 1,587 |
| Most changes, but with the wait for clock samples | 9 | 1,033 |
| With the pump's flag | 9 | 549 |
| Also no early repetition of a reply | 7 | 472 |
| Without two of its rules: fewer valve queries for distant controllers, and no answer to a repeated solicitation (kept) | 7 | 553 |
| With the latter rule again, and undiscardable retries every 15 s | 10 | 664 |
| The kept build with [the changes for overload](bugs/expedited-packets-are-slowest.md) | 7 | 676 |

The other changes were not measured apart. A new handshake at a new boot tag was harmful: the tag can arrive after a reply of that very boot, and then ended a good session.

These cases were not chosen because they fail. All but the first include the changes for overload.

| Case | Before | After |
| --- | --- | --- |
| 16 fresh strips, with an early subset of the changes, after which two were traced: late runs; late messages | 4; 414 | 3; 330 |
| 150 fresh seeds from 9,200,000: runs with a late message | 1 | 0 |
| The same: runs with another violation | 9200090 (`frame_rate`), 9200140 | 9200113 and 9200122 (`frame_rate`), 9200128 (`routing_loop`), 9200140 |
| The same: geometric mean of the reading p99 | 25.4 s | 24.9 s |
| `synchronized_failover` with 1,600 nodes, 2 seeds: reading p99 | 65.3 and 65.2 s | 65.8 and 64.9 s |

9200113, 9200122 and 9200128 passed again after later changes of the link layer, and were not traced. 9200140, a yard under short bursts of interference, misses adoptions in both builds.
So few seeds cannot show the rate of late scenarios. Strips alone keep it far above the goal of 10 in 20,000.

## Why no session resumes without a round trip

In the traces, the late controllers had never completed a handshake, or their pump had lost its disk or its pending handshakes. No stored secret exists in those cases, so resumption would not have helped.
A first message under the pump's static key would, but it has no forward secrecy, and leaves before the pump has shown its revocation state. It was not built.

## Open

A pump that starts empty still costs five crossings: segment, reject, hello, reply, and page with message. With a reading from each of 440 controllers they take 25 s each, and one loss adds a timeout of 35 to 40 s.
Those runs are 30 to 90 s late. Untried: the disk generation in the boot tag, which would save the first two crossings.
