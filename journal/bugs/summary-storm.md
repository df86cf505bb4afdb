# After a power cut of many pumps, summaries saturated the mesh without end

**Found by** two independent tests, on real processes.

**How it showed.** On `oqpsk-250k`, 28 pumps restarted, and each node then sent 80 frames a second instead of 9 for hours. There was no lockout answer, and closes were late.
With 128 pumps the cold start was enough.

**Cause.** Every timeout of the overlay added traffic: direct links, repeated challenges and roll calls. The timeout stopped at 60 s, although the answers to 128 roll calls
take longer than that.

**Fix.** [Repairs wait for the backlog, and one short echo answers all first roll calls](../summary-backlog.md).

**Cost.** With many pumps on a slow radio, the challenge timeout exceeds 60 s while summaries are long, and a dead pump is found later.

**Tests.** `SummariesEndAfterAPowerCutOfEveryPumpOnTheSlowRadio`, `OneShortEchoAnswersTheRollCallsOfAColdStart`, `ChallengeOfOnePumpIsAnsweredByNoOther`, and for [the later design](../statements-and-clock-echoes.md) `SummaryFreshnessTest` and `test_strip_of_many_pumps_answers_after_a_power_cut`.
