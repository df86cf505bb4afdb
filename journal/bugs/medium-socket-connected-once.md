# The medium's socket was connected only once

**Found by** reading, and reproduced in a network namespace. A daemon that started before its host had a route to the
medium exited. One whose host changed its address ran on without ever reaching the medium again.

**Cause.** `connect()` fixes a UDP socket's local address, and it ran only in the constructor.

**Fix.** The radio retries a failed `connect()` with each poll, and connects a new socket after 20 unanswered polls.

**Rejected.** An unconnected socket needs no retry, but accepts datagrams from every host on every interface.

**Cost.** None.

**Test.** `tests/blackbox/daemon/test_medium_address.py`. Its first version bound the medium to the wildcard address, whose replies
came from another address than the node had connected to.
