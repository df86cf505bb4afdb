# A removed route was never retracted

**Found by** an independent review of the routing code, by reading.

**How it showed.** A scripted neighbour sent a relay a packet, and a request, for a pump that the relay
had no entry for. It got no answer to either. The cut of 240 to 320 s that leads to this state was not
run as a whole.

**Cause.** A node removes a route 4 to 8 minutes after its loss, when its neighbours should have the
retraction. One that was cut off for that time, and for less than the 320 s that silence a link, keeps
the old advert, because the adverts of a route in use do not expire. Only a node with an entry could
correct it.

**Fix.** A packet or request for an unknown route is answered with a retraction in a route update.
Expiring the adverts of routes in use was rejected: a weak link can lose every beacon for minutes.

**Cost.** 128 bytes of RAM.

**Tests.** `PacketForAnUnknownRouteIsAnsweredWithARetraction` and
`RequestForAnUnknownRouteIsAnsweredWithARetraction`.
