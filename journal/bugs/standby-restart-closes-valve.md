# A standby's restart closes valves, and a cancel withdraws its close

**Found by** an independent test.

**How it showed.** A standby that restarted between the early handshake and the failover caused a fail-safe. A cancel removed a standby's second close, which hid the alarm for the first.

**Cause.** A standby without a record offers a new disk generation at each boot. The cancel did not know the pump's role, and the alarm read one command.

**Fix.** The controller remembers a generation only once that session has answered. A standby keeps its closes, and the alarm reads all relevant commands.

**Cost.** A close that a standby accepts and loses with its disk before any of its answers has arrived causes no fail-safe.

**Test.** `ProgramProofTest.RestartOfAStandbyBeforeTheFailoverLeavesTheValveOpen`, `ProgramProofTest.CancelKeepsEachCloseOfAStandby`
