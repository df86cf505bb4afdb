# `valve open --block ""` opened the valves of the block `-`

**Found by** an independent test of the clients.

**Cause.** Names are compared without their punctuation, so both were empty.

**Fix.** A name of which nothing remains must match exactly. A test of the fix found the same for site names: `revoke ""` revoked the site `-`.
Every lookup of a site or block now uses `fold_lookup_name`.

**Cost.** None.

**Test.** `test_block_without_letters_matches_only_itself` and the two tests of a `site_without_letters` in `tests/blackbox/cli/test_command_input.py`.
