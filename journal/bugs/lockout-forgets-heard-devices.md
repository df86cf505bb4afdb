# The lockout answer forgot devices that it had counted

**Found by** an independent test of revocation. A spare ran in the field and shared the thief's key. The answer was "Not yet"
until the pump restarted, or until the pump that had heard the spare was revoked. Then it was "Yes".

**Cause.** The other pumps and their tables were only in RAM, and a revoked pump's table was dropped. The site list alone says
that a spare is not waited for.

**Fix.** A pump stores every device that it learns of from another, in `heard_devices`, and the answer counts them all. A pump
that has lost its disk would still forget, so each summary also names up to 16 stored devices that no table lists any more.

A stolen pump can invent ids, which would now block the answer for ever. So an id that is not in the site list stops counting once
that list has replaced its reporter, and an id that is only named as missing counts only if it is listed.

**Failed attempt.** Sending an update whenever another pump's state differed made a rotation take three updates instead of two.

**Cost.** One row for each controller of the other pumps, written once. Up to 48 bytes in each summary update. A lockout query
reads 10 more pages on the largest farm.

**Test.** `tests/blackbox/cli/test_lockout_memory.py`; `TableCountsAsCheckedOnlyWithItsMissingControllers`.
