# Two duty orders with one id split the mesh

**Found by** an independent test.

**Symptom.** A thief of the duty key gave each half of the farm another order. The halves kept two keys until the root voided it.

**Cause.** An order's id was the start of its signature, which depends only on the signer's nonce. Each half took the other's order as known.

**Fix.** A duty order's id is in the second half of the signature, which depends on the message. A pair that agrees in 8 bytes still costs only 2^32 signatures, so a request's filter uses one of three windows of that half, by its salt, and an answer's duty order is judged by its contents. A wider id does not fit in a frame with a full chunk.

**Cost.** None.

**Tests.** `OrdersThatWereSignedWithOneNonceMerge`. No test has a pair with one id in the second half.
