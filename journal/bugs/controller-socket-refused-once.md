# A controller's socket once refused connections

**Found by** an independent test of the storage fixes, once, in a random history of a pump's restarts. No log or exit status was kept.

**What is known.** An error or an exception in the daemon removes its socket, so a client gets "no such file". So a refused connection seemed to mean that the process had ended by a signal.
The test only pauses its controllers.

**Attempts.** The daemon's start and exit, its sessions, its inbox archive and its flash file were read without finding such a path. The same seed passed five more times, once under AddressSanitizer and
UndefinedBehaviorSanitizer, and so did two others. The test's timing is not repeatable.

**A cause that needs no crash.** The socket's file existed from `bind()` on, and refused connections until `listen()`. On a busy host, a client that waits for the file can connect in between, and a daemon
that is paused there refuses for the whole pause. A full backlog is no candidate: it blocks the client, or gives `EAGAIN`.

**Fix.** The daemon listens under a temporary name, and then renames the socket. `test_socket_accepts_connections_as_soon_as_it_exists` delays `listen()`, and was refused before.
Without the log, nothing proves that this was the original failure.
