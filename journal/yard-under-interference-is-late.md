# A yard under interference delivers a few readings late

**Found by** random scenario 3, which is a sample of the campaign in the test suite. **Open.**

The yard has 141 nodes and 3 pumps. Channels 0 to 3 are jammed for 60% of the time, in bursts of 3 s, and that never ends. A thief drops packets, an image spreads, and one pump's
controllers are moved. 12 readings arrive after their deadline, the slowest after 243 s. None is lost.

The scenario passed, with 110 s, before the short samples and the last changes to the route checks and the summaries. The cause is not traced, so a different random trajectory is possible too.

**Test.** `test_yard_under_interference_delivers_on_time`, an expected failure.
