# A controller's socket once refused connections

**Found by** an independent test of the storage fixes, once, in a random history of a pump's restarts. No log or exit status was kept.

**What is known.** An error or an exception in the daemon removes its socket, so a client gets "no such file". A refused connection means that the process ended by a signal: a kill, a failed assertion or a crash.
The test only pauses its controllers.

**Attempts.** The daemon's start and exit, its sessions, its inbox archive and its flash file were read without finding such a path. The same seed passed five more times, once under AddressSanitizer and
UndefinedBehaviorSanitizer, and so did two others. The test's timing is not repeatable.

**Open.** The cause is unknown, and no test shows it.
