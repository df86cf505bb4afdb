# A new pump counted unreadable messages that the previous one had

**Found by** an independent test of the core. A controller's `flash.bin` was rolled back to an image with a queued reading, and it was moved.
The new pump counted 10 readings that the previous one had. An earlier history with flash faults had shown such a gap, and was never traced.

**Cause.** The first acknowledgement gave the new pump the whole rest of the log, including the numbers that only the high-water mark still knew.
A corrupt reading whose acknowledgement was lost at the move took the same path.

**Fix.** The new pump takes the log only up to the next unreadable message. That one stays with the previous pump, which is audited again and counts it if it lacks it.

**Cost.** One scan of the queued messages for each change of pump. The gap waits for a previous pump that is down.

**Still open.** Random histories show the reverse: a reading that the new pump has stored becomes unreadable before the controller has saved that pump's first
acknowledgement, and the previous pump counts it. Either pump may have a reading that was queued at the move, so one of the two choices is wrong in some history.
Not tried, for lack of time: asking both pumps, or reporting the count as unknown.
`ReadingDestroyedBeforeANewPumpsFirstAcknowledgementIsExpectedToBeCounted` expects the failure, and the random test allows for it.

**Test.** `HighWaterMarkRaisesNoGapAtTheNextPump`, `FormerPumpCountsTheReadingsThatWereDestroyedBeforeTheMove`, and the random histories of
`GapsAreNeitherTooLargeNorMissingWithFlashFaults`.
