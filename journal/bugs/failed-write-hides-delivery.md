# An applied close was `refused`, and a delivered message had `delivery: none`

**Found by** an independent test of the core. A pump's writes failed during its first session with a controller. It restarted, and the controller was moved.

**Cause.** A missing controller record counted as proof that nothing was transmitted, but only opens are held back when that record cannot be stored.

**Fix.** After a start, each queued close and message counts as possibly transmitted.

**Rejected.** Holding them back too would stop a close on a failing disk.

**Cost.** After a restart, a move ends them as `unknown` even if the controller was never heard, and a cancel leaves such a close queued.

**Test.** `CommandsOfAnUnstoredFirstSessionDoNotCountAsUnsent`.
