# A zeroed token file was a valid token

**Found by** an independent test. The twin was found by reading.

**How it showed.** A command with 33 NUL characters as its token opened a valve. One flipped bit could also turn the `Block 1` of a named token into `Block 3`.

**Cause.** Only the length was checked, and the check value of a named token did not cover its blocks.

**Fix.** A token with control characters, erased bytes or one repeated character is refused. The record of a named token has version 2, whose check covers the blocks. The token file itself has no checksum, because users copy and write it.

**Cost.** None.

**Test.** `test_overwritten_token_file_is_no_token`, `test_damaged_named_token_gains_no_block`.
