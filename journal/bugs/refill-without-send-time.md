# Refilled readings lost their send times

**Found by** an independent check of recorded histories, in which `sent_us` was null for 101 readings. Those runs were
not traced; a review of the code found this way to the same result.

**Cause.** A controller stored its clock's origin only with its next message. If a boot accepted all its readings
before its session, they had a time at first, but none in a refill from a later boot.

**Fix.** The controller writes the origin of such a boot to the inbox log as soon as it learns it, for 16 boots.
A boot that never learns its origin still has no send times, because no node knows them.

**Cost.** Two records in each boot that accepts a message before its session.

**Test.** `tests/pump/holder_test.cpp`: `RefillKeepsTheSendTimesOfBootsThatSentOnlyBeforeTheirSessions`.
