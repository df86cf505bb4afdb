# An extreme time in `contacts.json` overflowed

**Found by** a tester, in the sanitizer build.

**How it showed.** `ordered_ms` near 2^63 was a signed overflow. The release build used the result.

**Cause.** The times had no bounds.

**Fix.** A time beyond 10,000 years makes the file count as damaged.

**Cost.** None.

**Test.** `test_contacts_at_an_order_outlast_a_restart_unless_their_file_is_damaged`.
