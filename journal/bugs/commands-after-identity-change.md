# Commands failed after a change of pump by identity file

**Found by** an independent test of the operator's tools. After a change to another pump and back, every
command of the first pump failed. A command that waited at the new pump failed if that pump restarted.

**Cause.** A controller recorded its pump only when an order moved it, so it took the old pump's stream as
superseding the new pump's. It never reopened a stream, and a running pump kept appending to the closed one.

**Fix.** The controller records its pump at the first session. In a handshake it reopens a stream from its end
if that pump has opened no later one. A pump that is told that its present stream is closed starts another.

**Cost.** One more checkpoint in a controller's life.

**Other approaches.** Starting a new stream alone would still fail the commands that were queued before the
return.

**Test.** `tests/transport/valve_safety_test.cpp`: `CommandsArriveAfterAChangeOfIdentityFileAndBack`,
`CommandThatWaitsForANewIdentityFileSurvivesARestart`.
