# Bugs from the independent review and from fuzzing

A model that had not written `src/core/{link,epoch,routing,wire,mesh*}` read it against the design's
invariants. Each finding got a test in `tests/mesh` that failed before the fix.

## Found by reading

| Bug | Measured before the fix | Fix | Test |
| --- | --- | --- | --- |
| A key offer has no freshness. An insider has honest nodes relay one forged order, records their offers and replays them. Each replay renewed the honest sender's forgery penalty, which also covered its statuses and chunks. | The victim did not have the revocation's key after 60 s. | Offers have their own budget per neighbour, and never penalize sealed frames. | `ReplayOfARelayedForgeryDoesNotBlockTheRevocation` |
| Without any replay, every honest relay of a forgery was penalized for 10 s. | The next real order stalled. | That budget has a burst of 2. | `RelayedForgeryDoesNotDelayTheNextOrder` |
| An order's id is a prefix of its signature. A forgery that copied a stored order's signature counted as redundant, so it never suspended early relaying. | 10 of 10 forgeries were relayed. | An offered order is always verified. | `ForgedOrderWithTheIdOfAStoredOrderIsRelayedOnce` |
| Pump ids that an insider invented were retracted in every beacon for ever. | 20 minutes after the revocation, 93 beacons in 30 intervals. | Unused, unreachable routes are removed, and empty pages are not sent. | `FakePumpsLeaveTheBeaconsAfterTheRevocation` |
| Adverts never expired, so those forged in an honest neighbour's name outlived the insider. | 31 false routes after 20 minutes. | Adverts of unused routes expire. | `AdvertsForgedInANeighborsNameExpireAfterTheRevocation` |
| Reverse paths hold a table index, which the next neighbour inherited. | A command went to an unrelated node. | Paths are removed when their index changes owner. | `ReversePathsAreNotInheritedWithATableIndex` |
| Anyone could make a node scan its whole revocation log, with an offer from a spoofed source. | One scan per frame. | Only offers with a wrap for the node are previewed, at a limited rate above 256 ids. | `SpoofedOffersCauseBoundedScansOfALargeRevocationLog` |
| Answering a query reset the backoff, so two mismatched nodes never slowed down. | 314 statuses a minute to a node whose flash had failed. | Found and fixed independently in f180b0e. | `StatusesBackOffWhileANeighborCannotStoreAnOrder` |
| A reply with an invalid certificate marked the neighbour as a pump, which is called as if it never slept. | | The role comes only from a verified certificate. | `RoleIsNotTakenFromAForgedCertificate` |

The first three come from relaying before the signature check. Its secrecy argument held: the
review found no way for a node that a state revokes to learn or to choose that state's key, and no
way to repeat a nonce. Its claim of a bounded cost did not hold.

Wrong guesses. The first idea for the penalty, a burst of 2 on the one shared counter, would not have
stopped the replay. The first replay test passed on the broken code: with a replay every 1 ms the
victim recovered after about 40 s. With one every 5 ms it did not recover.

## Found by fuzzing

All are in the `flash` target and need a valid checksum on invalid contents, which no modelled fault
produces.

| Bug | Fix |
| --- | --- |
| Page number `0xFFFFFFFF` wrapped, and the next write failed an assertion. | Such a header is ignored. |
| A gap of billions between outbox sequence numbers hung the node. | The range is limited to what the region can hold. This is only a partial fix: each missing number still costs a scan at boot, and a later input ran for over 100 s under the sanitizers. |
| Oversized inbox and outbox records failed an assertion (seen while fixing the first). | They count as corrupt. |

Two oracles were wrong. One forbade any adoption event on a revoked node, but a restart restates the
stored key. The other required a new message to be readable from any image; forged records with
descending sequence numbers break that, and the target now requires only that the node keeps running.

## Not fixed

| Weakness | Why it is left |
| --- | --- |
| Spoofed offers mark neighbours as served, and so suppress real offers near the transmitter. | Beacons and hints still repair it, and a jammer does more. |
| A replayed hello between a real hello and its reply spoils that attempt. | It is rate-limited and starts no session. |
| One route request from an insider exhausts a pump's sequence counter. | The threat model allows it until the next order. |
| Receipts for a mismatched neighbour have no timeout and can fill a relay's queue. | It ends when the link does, and costs only acknowledgements. |
| A forgery penalty stays with a table index for up to 10 s. | It only delays a new neighbour's orders. |

These five come from reading and have no test.

## Two test changes, checked for strictness

- `key_withheld` had been narrowed to keys that an honest node adopts. That was weaker, and it hid a
  bug in the core. The strict rule is restored.
- The refused-order test waits for a new node to finish formatting its flash. It is as strict as
  before: the reference image is still read before the first submission and compared byte for byte.

## The forwarding rework and early messages

A second review read 6372c9f and a723310. Each finding got a test that failed before the fix.

| Bug | Fix | Test |
| --- | --- | --- |
| An insider forged a serial that made relays ignore a victim's next packets. The false reverse path outlived the revocation. | After a change of state, any serial replaces an entry. | `ForgedSerialDoesNotOutliveTheRevocation` |
| A command that had overtaken another counted as a new flow, and evicted a relayed packet. | It evicts only packets of low value. | `EarlySegmentEvictsNoReadyPacket` |
| Between a second stream request and its first early message, a receipt reported an unordered reading as ordered. 24,000 `RandomFaultTest` seeds missed it. | Receipts wait for the answer to the request. | `ReceiptDoesNotCompleteAMessageOfAnUnansweredRequest` |
| One corrupt byte in the first message of an inbox page lost 19 acknowledged messages of 200 bytes. | A page has two full messages, and either decodes the relative ones. That costs 24 bytes a page. | `CorruptInboxByteLosesAtMostOneMessage` |

The review found no nonce reuse and no payload sent before the pump had confirmed the revocation state.
Removing confirmations, the path search, the holding of early commands or per-flow backpressure each
fails a test in `forwarding_test.cpp` or `routing_test.cpp`.
