# Timeouts towards a dead pump started route checks towards its standby

**Found by** counting packet hops by kind during a failover.

**How it showed.** Checks and their refusals took a fifth as many hops as the readings, on the paths that were already full.

**Cause.** `RetryMarker` had one salt and one time of the last timeout for all pumps. The first timeout at the standby thus counted as a relapse, and flagged its retry. Each timeout of the owner also took the standby's salt away.

**Fix.** It keeps that state for two pumps. [The gain](../air-for-traffic.md) was measured together with the rule for long routes. It costs 40 bytes of RAM.

**Test.** `RetryMarkerTest.TimeoutsOfTheOwnerFlagNoRetryToTheStandby`.
