# A link waited for minutes after a long partition

**Found by** an independent review of the link code, by reading.

**How it showed.** After 40 minutes in which queries failed, the link worked again and a beacon
advertised a new route. The link stayed silent.

**Cause.** A fresh beacon with a useful route causes a query at once. After 256 missed beacons the
counter is too far ahead to be fresh, and such a beacon was only a replayable hint, which waits for a
pause of up to 10 minutes.

**Fix.** An authentic beacon with a higher counter causes the same query if it shows a useful route. A
replay of an old beacon has a lower counter.

**Cost.** Nothing measurable: the query uses the budget for hints.

**Tests.** `BeaconWithAFarHigherCounterRestoresALinkThatAddsARoute`.
