# A gap counts readings that the pump has

**Found by** an independent test of the gap fixes. It is open, and there was no time for an attempt.

**How it showed.** A controller ran from a copy of its directory, then from an empty one, and then from the original. Later its pump lost its disk.
All 3 readings were refilled, and a gap counted 3.

**Cause,** from reading. `LossAccount::update_orphans` keeps the copy's range as an orphan when the original returns, and the controller reports it after the pump's loss.

**Test.** The expected failure `KnownIssueGapCountsTheReadingsOfAnOriginalThatHasReturned`.
