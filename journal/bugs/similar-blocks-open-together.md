# Opening block B also opened block B'

**Found by** an independent test of the clients and connectors.

**Symptom.** Blocks whose names differed by an apostrophe or an accent were commanded as one.

**Cause.** Blocks were compared by the key of the site search, which ignores those marks.

**Fix.** A block's key keeps them. A request may still omit them if only one block matches.

**Test.** `test_blocks_that_differ_by_a_mark_are_distinct` in `tests/blackbox/cli/test_group_coverage.py`.
