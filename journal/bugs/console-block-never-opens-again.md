# After one open without an answer, the console never opened that block again

**Found by** an independent test of the [retry fix](console-open-runs-twice.md), with a revoked controller in the block.

**Cause.** A retry kept its id until no valve had an error, so every later click was answered as a duplicate.

**Fix.** The pump looks an id up before it refuses a command, so its refusal also settles the first attempt. An id is
also given up an hour after the duration of its open, so the next day's open is no retry.

**Test.** `test_refused_member_does_not_make_every_later_open_a_retry` in `tests/blackbox/console/test_console_commands.py`.
