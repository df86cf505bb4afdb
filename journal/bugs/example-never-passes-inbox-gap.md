# The example device never got past a lost message

**Found by** an independent test.

**How it showed.** With one damaged file in `inbox/`, the example logged the first 256 messages each second, read no new one, and the controller stopped taking messages.

**Cause.** After `messages_missing` it started again, and met the gap on a later page, which again had `boot`.

**Fix.** It passes `boot` only with a cursor of another boot, and logs `skipped_count`.

**Cost.** None.

**Test.** `test_inbox_is_read_past_a_lost_message`.
