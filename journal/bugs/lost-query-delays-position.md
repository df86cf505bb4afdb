# A position stayed unknown for a minute after an applied command

**Found by** an independent test of the fix that proves each position. One of 64 opens just after a move was `applied`, and its valve was `unknown` for about 50 s more.

**Cause.** The pump asked for a statement only after a contact. If that query was lost or held back, an idle controller's next contact was its keepalive.

**Fix.** For 30 s after each contact, the pump repeats the query on a timer while the position is in doubt. The first fix did so only after a command, but the promise check
found a controller `unknown` 13 s after its last reading to a pump with an empty disk.

**A twin.** Seed 4300103 of `ValveFaultTest` left a position `unknown` for 10 minutes. The pump had no status from the session, took it for an audit and never asked.
It now asks if the table assigns it the controller. Dropping a session's first control segments did not reproduce that, so the seed is the test.

**Failed attempt.** Lifting the 5 s interval at the acknowledgement changed nothing in a sweep over one or two lost segments: that query can be lost too.

**Tests.** `LostQueryForThePositionIsRepeatedAfterACommand`, `LostQueryForThePositionIsRepeatedAfterTheLastReading` and `SessionWithoutAStatusDoesNotLeaveThePositionUnknown`.
