# A start is skipped, hidden or late

**Found by** an independent test.

**How it showed.** A change of zone skipped the announced start, an edit erased a missed one, one bad definition stopped all programs, a week's backlog delayed a due run, and `TZ` was ignored.

**Cause.** Runs were keyed without their zone, and all work was one loop that stopped at the first error.

**Fix.** Schema 2 of programs.db keys and orders runs by zone and start. A change records the due starts first. Each definition is read by itself. Current runs precede the backlog, which has 400 ms in each pass.

**Cost.** A migration of programs.db.

**Test.** `test_program_invariants.py`
