# A former pump waited for a refill from a lost disk

**Found by** an independent test of the fixes. A controller that had moved got an empty disk while it refilled its former
pump. 580 readings were lost, with no gap and no alarm on either pump.

**Cause.** The pump counts promised readings as lost when it sees another disk. The new disk's ledger did not name that
pump, so no session followed.

**Fix.** A pump that expects readings from a silent controller that has left it asks for an audit. A controller that holds
nothing for it answers with its disk id.

**Cost.** A new segment type. Each request for a dead controller costs a path search, in the end once an hour.

**Other approaches.** A solicitation would need no new type. But a pump also sends those for commands that wait for a new
identity file, and the answer would fail them.

**Test.** `tests/pump/holder_test.cpp`: `FormerPumpCountsARefillThatALostControllerDiskInterrupts`.
