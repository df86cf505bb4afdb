# A position stayed unknown for a minute after an applied command

**Found by** an independent test of the fix that proves each position. One of 64 opens just after a move was `applied`, and its valve was `unknown` for about 50 s more.

**Cause.** The pump asked for a statement only after a contact. If that query was lost or held back, an idle controller's next contact was its keepalive.

**Fix.** For 30 s after a controller has acknowledged a valve command, the pump repeats the query on a timer while the position is in doubt.

**Failed attempt.** Lifting the 5 s interval at the acknowledgement changed nothing in a sweep over one or two lost segments: that query can be lost too.

**Test.** `LostQueryForThePositionIsRepeatedAfterACommand`.
