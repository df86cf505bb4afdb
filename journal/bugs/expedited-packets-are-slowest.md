# Expedited packets were the slowest under overload

**Found by** a trace of every hop in the random seeds 188, 252 and 98, in which a light pump [beside an overloaded one](../shared-overload.md) was minutes late.
In one run of 252, a controller's expedited status took 79 s, and its readings 12 s.

**Causes.**

- A packet that has waited for 3 s and may be in a cycle of refusals is sent alone, as flow 0. That applied to every expedited packet and many downward ones, although no neighbour had refused them.
  So under load these flows sent one packet in each turn, and the overloaded flow sent eight. Commands, their statuses and the replies that readings wait for all use them.
- The pacing request was an ordinary packet in the flow of the overloaded pump, and took up to 88 s. If the light pump's own queue was full, it was not sent, and the next try came 5 s later.
- During a failover, each status for the owner's messages restarted the retry interval for a silent owner, so the owner got no reading while it sent messages. Only valve requests were exempt.

**Fix.** Only a packet that a neighbour has refused ignores the backpressure. The request is expedited, and is tried each second until it is queued. Any authentic segment of the owner lifts the retry interval.

The table has 15 runs: the seeds 98, 188, 252, 769577, 3001742, 3002064 and 3008039, some also with other radio seeds. All rows have [the changes for retries](overloaded-pump-refills-late.md).
Single runs range from 0 to 700 late messages, so only the last step clearly exceeds the noise.

| Variant | Runs with a violation | Late messages |
| --- | --- | --- |
| The expedited request | 8 of 15 | 1,110 |
| With a timeout of at most 20 s, and an undiscardable retry every 30 s (not kept) | 9 | 732 |
| With that, and a relay that refuses a delayed flow from 16 packets (not kept) | 10 | 1,886 |
| The expedited request, the lifted interval, and a window that grows between the receipts of one frame (that last rule was not kept) | 9 | 1,699 |
| The whole fix, with 5 more runs | 5 of 20 | 436 |
| The whole fix with that window | 7 of 20 | 1,255 |

The window is a defect of its own: if one frame brings several receipts, the last one finds nothing in flight and resets the window to 8, despite a backlog. Its repair gave the overloaded pump's controllers larger windows too.

**Not tried.** Pacing guests through the standby's receipts exists already, and the traces showed few guests' readings. No failover ends sooner than before.

**Open.** The seeds 188 and 252 pass, also with 7 other radio seeds. Dense yards do not: 769577 has late messages in every build, and 98 and 3008039 in most. They were up to 18 s late with the fix, and 43 s in variants.
There, 100 s of the overloaded pump's packets are already queued when pacing begins, and a restarted pump underestimates its demand until it has heard two readings of each controller.

**Tests.** `SharedOverloadHeavyTest.LightPump*` run the whole scenarios again. `DelayedPacketsThatNoNeighborHasRefusedLeaveInOneBurst`, `PacingRequestIsExpeditedAndWaitsForRoomInTheQueue`
and `AnswersToTheOwnersMessagesDoNotPostponeItsReadings` cover the causes. `test_light_pump_in_an_overloaded_yard_delivers_on_time` is the expected failure.

**Seed 252 fails again** after later changes of links and routes: one controller's messages take 113 s. That was not traced, so the fix helps but does not end the bug. The whole seed is the expected failure
`test_light_pump_beside_an_overloaded_one_delivers_on_time`, and seed 188 stays a passing test.
