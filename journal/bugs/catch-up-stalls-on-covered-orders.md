# The catch-up stalled on covered orders

**Found by** an independent test of revocation. After a heal, a line of five nodes stayed on two epochs for over
7 minutes, and the revocation never reached the pump. One side held a cumulative order, the other 40 or more of
the orders that it covers.

**Cause.** A request names the stored orders, so the source offered every covered one. The requester skipped them with a
count, but each such request doubled its backoff up to 4 s, and any status reset the count. The source would have
compacted its log with the cumulative order, but never asked a node with a lower epoch.

**Fix.**

- The count became a cursor: the id of the last useless order. It does not shift with the filter's false positives,
  and the source wraps around, so nothing resets it.
- Answers with covered orders cause no backoff, up to 512 for each source and state. They still lower the source's rank,
  so an insider gets one turn for each honest one.
- An answer to a cursor always ends with a status. Otherwise a node that had caught up would scan for ever.
- A request with a cursor makes its receiver ask in turn. That also carries an order out of a node that is behind and
  cannot store anything, which was a second stall.
- Reading showed a third: a multi-chunk order that was only searched has to arrive again, and the next one in the same
  burst displaced that finding. The node now ignores the rest of that burst.

**Rejected.** Serving by token index makes the common case fast, but guarantees nothing. Refunding every useless answer
lets one insider take every turn.

**Cost.** A request has 6 more bytes, and a node 8 more bytes of RAM for each neighbour.

**Test.** `tests/core/epoch/catch_up_property_test.cpp`. Before the fix, both fixed cases and 4 of its 40 seeded histories failed.
