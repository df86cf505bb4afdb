# A full queue refused a controller's first close

**Found by** an independent stress test. With 65,536 queued commands, a close for a controller that the pump
had not heard got `outbox_full`.

**Cause.** The exemption for one close required a session.

**Fix.** It no longer does.

**Cost.** None.

**Test.** `tests/transport/valve_safety_test.cpp`: `FullQueueTakesTheFirstCloseOfAnUnheardController`.
