# `valve open --block ""` opened the valves of the block `-`

**Found by** an independent test of the clients.

**Cause.** Names are compared without their punctuation, so both were empty.

**Fix.** A name of which nothing remains must match exactly.

**Cost.** None.

**Test.** `test_block_without_letters_matches_only_itself` in `tests/blackbox/test_command_input.py`.
