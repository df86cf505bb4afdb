# A message or close that is retried at another pump runs again

**Found by** a review of [the fix for a lost pump disk](message-retry-after-lost-pump-disk.md). It is open.

**Cause.** The tag of a message or close covers the pump's id, so after a move the controller takes a retry at the new pump for a new request.

**Failed attempt.** The first tags were the same on every pump. Two pumps' clients that each numbered their own requests then lost a close and a message, without any fault.

**Why no fix exists.** In one history a client sends id 1 to a pump, and retries it at the next after a move. In the other, the second request comes from
that pump's own client, which also starts at 1. Every node gets the same inputs in both. Dropping the request loses an acknowledged message or leaves a valve
open, so it runs. An open has the opposite risk, and its id is shared by all pumps.

**Tests.** The expected failure `KnownIssueMessageRetriedAtAnotherPumpIsStoredAgain`, and `IdsThatAnotherPumpHasUsedDropNoMessageAndNoClose` for the other history.

**Since 0.4.0** ([compare-and-set](../valve-compare-and-set.md)). An id that starts with a UUID now holds at every pump, and a close can have `if_version` (`IdThatStartsWithAUuidIsKnownAtEveryPump`). For other ids the proof above stands (`IdsThatAnotherPumpHasUsedDropNoMessageAndNoClose`).
