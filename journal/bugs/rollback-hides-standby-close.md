# A program opens a valve that a standby has closed

**Found by** an independent test. An audit refuted the claim that no node can know.

**How it showed.** One controller was cut off from its running pump, and a standby closed its valve. Its disk was rolled back into the cut, or refused the close's write until a restart. The run then opened the valve.

**Cause.** The owner distrusted a restart only after an outage of its own. The same guess left a controller dry that had been off at the pump's restart.

**Fix.** After each restart of a controller, the owner [asks the standbys](../run-proof.md#asking-the-standbys), which also has the cost.

**Test.** `ProgramProofTest`: the two `*WithinAnUnnoticedFailover*` were expected failures. Seven others cover lost, former and dead standbys, replays, and the valves that must be watered.
