# A late replay was taken for a step of the clock

**Found by** `RandomReadingTest.LossesAreExactWithFailoverAndClockSteps`, whose seed 4 reached it once the failover's timing had changed.

**How it showed.** Twelve readings had send times 674 s too late, without a bound, and their interval claimed that later time.

**Cause.** A restarted pump resumes its sessions, and took a first sample that was over 10 minutes late for a step of its clock. But the first transmission of a reading can be lost, and replayed much later.

**Fix.** The pump rejects such a message. A controller that has just sent it starts a handshake, which proves the step; it ignores the reject of a replay.
Waiting for 8 samples, as for a smaller step, was tried first: it dated 7 readings on the old clock, and failed `FollowsCorrectionOfTheWallClock`.
Ignoring such a report's clock too was undone after a review: an idle controller's origin would never follow a real step.

**Cost.** One handshake for each controller, if the clock has stepped forward by over 10 minutes while the pump was off. If the reject is lost, the repeat is dated on the old clock, without a bound.

**Still open.** A report or an inventory page that is withheld for that long still moves the origin. To try: any such sample makes the pump reject messages until a handshake, also beside a pending one.

**Test.** `SendTimeTest.LateReplayAfterARestartIsNotTakenForAStep`.
