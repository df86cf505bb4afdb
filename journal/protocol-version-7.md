# One radio protocol version for the whole release

**Problem.** Each protocol change costs a visit to every controller within 10 hours, and 0.3.0 went through four version numbers.
The coming work changes the wire in several places, and a farm must upgrade only once.

**Decision.** Version 7 is the only version of the next release. Until that release it may change without a new number, and so may
`station.db` 6, `sites.json` 3, and version 5 of `node.json`, the authority file and orders. No code reads an unreleased variant.

Reserving fields now was the alternative. A reading's frame has no spare byte, and none of the mechanisms below is designed yet, so
the reservations would have been guesses.

| In version 7 | Still to change in it |
| --- | --- |
| Inventory and range requests | Standby holders in the inventory, and standbys in the assignment table |
| Valve requests and statuses, outside the message stream | A standby's closes without opens; `CommandPolicy` already distinguishes them |
| Packed orders, and the digest of a state with over 8,192 ids | Duty keys, and a key that an order makes final |
| Guard times in medium access | A second control channel, and a network id in strobes |
| | Routes to a few pumps only, summaries along a tree, and merged confirmations |
| | The frames that discover and fetch a firmware image, which must then stay frozen |
