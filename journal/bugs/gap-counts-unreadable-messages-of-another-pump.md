# A new pump counted unreadable messages that the previous one had

**Found by** an independent test of the core. A controller's `flash.bin` was rolled back to an image with a queued reading, and it was moved.
The new pump counted 10 readings that the previous one had. An earlier history with flash faults had shown such a gap, and was never traced.

**Cause.** The first acknowledgement gave the new pump the whole rest of the log, including the numbers that only the high-water mark still knew.
A corrupt reading whose acknowledgement was lost at the move took the same path.

**Fix.** The new pump takes the log only up to the next unreadable message. That one stays with the previous pump, which is audited again and counts it if it lacks it.

**Cost.** One scan of the queued messages for each change of pump. The gap waits for a previous pump that is down.

**The reverse case.** Random histories showed a reading that the new pump had stored, and that became unreadable before the controller had saved that pump's first
acknowledgement. The previous pump counted it. It had seemed that either choice must be wrong in some history, but the new pump's position decides: it passes no queued
message without storing it. So the controller gives that pump every queued message before the position in its first status or in its next handshake. Until then it settles
no unreadable message, and if it finds one in flight it starts a handshake. The position proves nothing in a disk's first session with that pump, where a restored copy may be behind it.

**Test.** `HighWaterMarkRaisesNoGapAtTheNextPump`, `FormerPumpCountsTheReadingsThatWereDestroyedBeforeTheMove`, `ReadingDestroyedBeforeANewPumpsFirstAcknowledgementIsNotCounted`,
`ReadingCorruptedInANewPumpsFirstWindowIsNotCounted`, and the random histories of
`GapsAreNeitherTooLargeNorMissingWithFlashFaults`.
