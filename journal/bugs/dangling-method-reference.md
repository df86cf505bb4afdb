# A valve command read freed memory

**Found by** the black-box tests under AddressSanitizer, in `add_wait_time()`.

**Cause.** It kept a reference to the request's `method` while it inserted `waited_ms`. An `ordered_json` stores its
members in a vector.

**Fix.** It copies the method.

**Test.** `make test-blackbox-sanitize`.
