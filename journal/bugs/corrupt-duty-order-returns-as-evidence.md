# A corrupt order of a closed duty key returned as evidence

**Found by** an independent test.

**Symptom.** The node no longer refused the order's id, and no other node could catch up from it.

**Cause.** Without that order, the stored evidence counted as an ordinary order. The returning one then exceeded the limit, and became evidence too.

**Fix.** Evidence only ever closes a key, and an order becomes evidence only if it exceeds the limit without other evidence.

**Cost.** A node reads the headers of its duty orders for each new one.

**Tests.** `CorruptOrderOfAClosedKeyReturnsAsARevocation`.
