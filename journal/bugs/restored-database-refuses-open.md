# A restored database called an open `refused` although it had run

**Found by** reading the code.

**Cause.** A pump takes a missing controller record as proof that no open was transmitted, unless it knows of a restore. If only `station.db` was restored, and the
controller had been revoked since, the pump refused the open at its start, before it had looked for a restore.

**Fix.** The commands of a revoked controller without a record fail only after the start, as those of a moved one do.

**Test.** `OpenThatRanBeforeARevocationIsNotRefused`.
