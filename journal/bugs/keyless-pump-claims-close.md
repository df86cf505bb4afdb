# A pump without a key said that it had sent a close

**Found by** an independent test. A pump's writes failed, a rotation arrived, and its answer to a close was that "a close is sent all the same". The valve stayed open.

**Cause.** A node that cannot store an order has no key, and sends nothing. The message promised more than an unstored close ever had: it also needs a route, and a restart drops it.

**Fix.** The message says that the close waits in memory, may not arrive and must be repeated. The pump sends it once it has the key. Sending it under the old key was rejected,
because the order may be a revocation.

**Test.** `test_unstored_close_waits_for_the_key_and_is_not_reported_as_sent`.
