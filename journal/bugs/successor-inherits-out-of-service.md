# A replacement inherited `out_of_service`

**Found by** an independent test.

**Symptom.** The successor of a dead pump raised no alarm when it failed.

**Cause.** `replace` kept the mark with the site.

**Fix.** It clears the mark, and says to clear the cell. After a withdrawal, `provision` sets it again from the roster.

**Cost.** None.

**Tests.** `SuccessorIsInService`.
