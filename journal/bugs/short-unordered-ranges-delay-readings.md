# New readings waited for a whole unordered refill

**Found by** an independent test.

**How it showed.** With 20 boots in the log, a new reading took 82 to 94 s instead of 10.

**Cause.** Each range started its own time slice.

**Fix.** The slice starts with the first unordered range after the queued messages had priority.

**Cost.** None.

**Test.** `ShortRangesShareOneTimeSlice`.
