# The answer to a route request waited behind background frames

**Found by** tracing random scenario 1402818.

**How it showed.** A controller in a saturated yard had no route for 39 s. Its request reached the pump in 6 s, and the
answer took 25 s over the same five hops.

**Cause.** On a congested channel every route update was a background frame, which shares one slot in several seconds with
hellos and queries. Requests were not, so the starved node repeated them meanwhile.

**Fix.** An update that answers a request has the class and the retry delay of a request.

| 12 offsets to the nodes' generators | Before | After |
| --- | --- | --- |
| 1402818: outages of a route in use above 20 s | 43 | 17 |
| 1402818: runs with late messages | 6 | 3 |
| 1404662: outages above 20 s | 5 | 10 |

The yard is still saturated by another pump's overload, so [late messages](late-messages-on-strips.md) remain.

**Failed attempts.** The controller had also sent 8 requests to one neighbour that answered no strobe. Counting those
failures in the choice of the neighbour gave 37 outages instead of 43, and nothing on top of the fix. A quarter of the retry delay
did not lower the number of late runs.

**Tests.** The cases of `RouteAnswerTest`.
