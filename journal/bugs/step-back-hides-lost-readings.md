# A step back of the clock hid readings from `/recovery`

**Found by** reading the code, and then listed as a known issue.

**How it showed.** With a step back of 30 minutes between a loss and a controller's inventory, the notice counted none of its 10 lost and 10 awaited messages.

**Cause.** It selected the ranges that were detected after the loss's start, by wall time.

**Fix.** It selects from the earliest time that `clock_spans` shows since that start.

**Cost.** After a step back, it can also count a range that a restored backup had found within the repeated time.

**Test.** `RecoveryNoticeTest.CountsTheRangesThatAreFoundAfterAStepBack`
