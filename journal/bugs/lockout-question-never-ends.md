# A long lockout question could challenge two groups of pumps in turn for ever

**Found by** the [check of the lockout answer](../recovery-checks.md), in random scenario 21000435, while the simulator polled too rarely.

**How it showed.** All 17 pumps had confirmed, but two had no final answer after 400 s. They challenged 7 pumps and the other 8 alternately, every 14 s.

**Cause.** A question accepts contacts of the last two challenge timeouts, and challenged only the pumps whose contacts had expired. If a round takes longer than one timeout, the other group expires meanwhile.
Rare polls made the rounds that long here. Slow answers would do the same.

**Fix.** A round also challenges the pumps whose contacts are over one timeout old.

**Cost.** A question that lasts longer than one timeout can draw more statements.

**Test.** `LongQuestionEndsAlthoughTheContactsOfTwoPumpsExpireInTurn`.
