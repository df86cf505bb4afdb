# A lender failed untransmitted messages after a loan

**Found by** an independent test of the gap fixes. A cut-off lender had one queued message, and the controller was emptied and lent. The lender got the order for the return, accepted
two more messages and restarted, and the borrower opened a later stream. All three messages were `failed`, although the lender's disk was intact.

**Cause.** A returning controller compared the lender's streams with the borrower's open one, unless the lender's anchor was exactly the stream that was open at the departure. A new disk
had left with no open stream. The exception also covered only the handshake's request. So after one failed stream, each further stream of an earlier boot was failed too.

**Twins.** The same happened to a controller that was restored before the loan, and to an intact one once the borrower's streams had evicted the mark of the oldest queued message.

**Fix.** Until the pump opens a stream in the session, the controller accepts each stream after the one that was open at the departure. It stores only 32 bits of that id, and takes the rest
from the anchor or from a mark. A disk that left with no open stream accepts any, as it would without the loan.

**Rejected.** The pump could omit the anchor for a stream that it has never transmitted. After a restart it cannot know that, because its disk may be an image.

**Limits.** A message in the departure's own stream still fails once its mark is evicted, because it may have been delivered. The rule assumes that a pump's stream ids increase. They can decrease
after a rollback with a wall clock that went back; a repeat then also needs a second, unnoticed rollback to the newer image, a loan and an evicted mark.

**Tests.** `CutOffHomePumpTest` in `tests/pump/move_test.cpp`.
