# A cancel replaced the close that it withdrew

**Found by** a test of restored databases, whose cancel left a close in the queue.

**Cause.** A delayed cancel sends a close if one may have been issued after it. Without `waited_ms` it has no time of issue, and every close of that boot compared as later.

**Fix.** The rule applies only with `waited_ms`, like the other rules for delayed commands.

**Test.** `test_cancel_without_a_wait_replaces_no_earlier_close`.
