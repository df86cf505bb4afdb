# An order's answer was retried without end over a weak link

**Found by** a tester, on real processes, in 2 of 25 heals of an always-on line, and in 1 of 7 with 0.4.0. One node sent 230 chunks a second, five minutes after every node had the key.

**Cause.** A source repeats an answer that was not acknowledged whole, and only a dead link ended that. A weak link that passes the first frame of each burst stays alive, and each such frame resets its backoff.

**Fix.** An answer has at most 24 retries. A requester that still lacks the chunks asks again. The tester's simulation fell from 1,320 frames a second to 86, against 33 undisturbed.

**Test.** `OrderServer.StopsRetryingAnAnswerOfWhichOnlyTheStartIsAcknowledged`.
