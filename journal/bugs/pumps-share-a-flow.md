# A light pump's packets waited behind the backlog of another pump

**Found by** tracing random scenario 1404662.

**How it showed.** A controller moved from an overloaded pump to a light one in the same yard. Its hello waited
13 s in a single relay, and its readings missed their deadline.

**Cause.** A flow is a pump's id modulo 13, and both ids were multiples of 13. Relays served flows in turns, but each
flow in order of arrival, so the hello waited behind about 90 packets at each busy relay.

**Fix.** The pumps of one flow take turns too. With 8 offsets to the nodes' generators, 8 runs had late messages before and 5 after.

**What remains.** A strobe has 5 bits for the flow, so a relay still refuses both pumps together, and discards the retries
of both. That is part of the [late messages](late-messages-on-strips.md).

**Test.** `ServesThePumpsOfOneFlowRoundRobin`.
