# A closed valve stayed `open` after a duplicate hello

**Found by** the seeded valve fault test. A close that the pump could not store was applied, and the pump never corrected the position.

**Cause.** The pump asked for no valve statement while a handshake was pending, and that of a late or replayed hello never ends.

**Fix.** It asks under the session that it has. A real handshake starts a new query anyway.

**Test.** `ReplayedHelloDoesNotKeepAClosedValveOpen`.
