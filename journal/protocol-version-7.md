# One radio protocol version for the whole release

**Problem.** Each protocol change costs a visit to every controller within 10 hours, and 0.3.0 went through four version numbers.
The coming work changes the wire in several places, and a farm must upgrade only once.

**Decision.** Version 7 is the only version of the next release. Until that release it may change without a new number, and so may
`station.db` 6, `sites.json` 3, and version 5 of `node.json`, the authority file and orders. No code reads an unreleased variant.

Reserving fields now was the alternative. A reading's frame has no spare byte, and none of the mechanisms below is designed yet, so
the reservations would have been guesses.

| In version 7 | Still to change in it |
| --- | --- |
| Inventory and range requests, with standby holders | Duty keys, for which orders reserve 4 flag bits |
| Valve requests and statuses, outside the message stream | Settings, for which segment types `0x38` to `0x3F` are reserved |
| Packed orders that name a final key | An acknowledgement for a whole burst, if the backlog's rate needs it |
| A second control channel, a network tag and energy samples | |
| Introductions in the neighbour handshake | |
| Route scopes, route checks, the summary overlay and merged confirmations | |
| The frames that discover and fetch a firmware image, which stay frozen after the release | |
