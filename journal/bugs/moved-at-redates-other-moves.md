# `--moved-at` changed the dates of other sites' moves

**Found by** an independent test.

**Symptom.** On a computer whose clock was not set, a later `provision` gave an earlier move its own date, without a message.

**Cause.** Every move after both the clock and the stated time counted as dated in the future.

**Fix.** A move is corrected only if the clock is plausible and the run moves no controller itself. The output lists it.

**Cost.** None.

**Tests.** `RelocationTimeTest`.
