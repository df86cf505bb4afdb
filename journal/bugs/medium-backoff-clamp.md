# A request without backoff slots aborted the sanitizer build of the medium

**Found by** the fuzz target `medium`, in an independent test.

**How it showed.** `std::clamp` got a lower bound above its upper one. The release build was unaffected.

**Cause.** Both slot counts can be 0.

**Fix.** The upper bound is at least 1.

**Cost.** None.

**Test.** None: only a build with assertions shows it.
