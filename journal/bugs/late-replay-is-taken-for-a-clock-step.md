# A late replay was taken for a step of the clock

**Found by** `RandomReadingTest.LossesAreExactWithFailoverAndClockSteps`, whose seed 4 reached it once the failover's timing had changed.

**How it showed.** Twelve readings had send times 674 s too late, without a bound, and their interval claimed that later time.

**Cause.** A restarted pump resumes its sessions, and took a first sample that was over 10 minutes late for a step of its clock. But the first transmission of a reading can be lost, and replayed much later.

**Fix.** The pump rejects such a message. A controller that has just sent it starts a handshake, which proves the step; it ignores the reject of a replay.
Waiting for 8 samples, as for a smaller step, was tried first: it dated 7 readings on the old clock, and failed `FollowsCorrectionOfTheWallClock`.
Ignoring such a report's clock too was undone after a review: an idle controller's origin would never follow a real step.

**Cost.** One handshake for each controller, if the clock has stepped forward by over 10 minutes while the pump was off.

**The rest of it.** That fix looked only at messages, and kept no state. Five cases remained, each 20 minutes or an hour off in its test.

| Case | Change |
| --- | --- |
| A withheld report, or a reading that waited 10 minutes for an earlier one, moved the origin. | Every sample passes one check. A suspect one is dropped. |
| After a real step, the reject was lost, or a replayed hello suppressed it. The repeat was dated on the old clock. | The suspicion lasts until a handshake, and each segment of the old session but a valve's status is rejected, also beside a pending handshake. |
| A withheld first page of a new session moved the origin. | A step of 10 minutes would have refuted the origin through the handshake's lower bound, so such a sample is ignored. |

**Tests.** `SendTimeTest`: `Late*IsNotTakenForAStep`, `ReadingThatWaitsForAnEarlierOneIsNotTakenForAStep` and `FollowsAStepAlthough*`.
