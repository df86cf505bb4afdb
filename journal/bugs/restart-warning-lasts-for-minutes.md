# The warning of a restart caused queries for minutes

**Found by** a failure of `SummariesEndAfterAPowerCutOfEveryPumpOnTheSlowRadio` after an unrelated change, and by the counters of `district_tenth_year`.

**How it showed.** A minute after 2% of the district had restarted, each node made 7 status requests a second. Good links were lost in that congestion.
In the test's field of 60 nodes, statuses were at up to 18 times their normal rate 3 minutes after the restarts.

**Cause.** A node repeated the warning to each next hop that it selected within 30 s of hearing it. Each of the 15 hops of the radius could thus add 30 s.
The queries congested the channel, which changed more next hops.

**Fix.** A status with a radius also has the seconds since the restart, and repetitions end 30 s after that restart. [Further changes](../link-air.md#statuses) shrink the first wave.

**Cost.** One byte in such a status.

**Test.** `RestartWatch.LateRepetitionDoesNotProlongTheAnnouncement`.
