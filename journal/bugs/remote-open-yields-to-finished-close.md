# From an office, an open yielded to a close that had already ended

**Found by** an independent test of the clients: `valve close && valve open` over a forwarded socket failed with `superseded` in 7 to 13 of 30 runs.
It was a regression of [the dating of opens](open-dated-too-late.md).

**Cause.** Without a common clock, an open is dated from the earliest possible time, which is too early by the latency of the greeting. If that exceeded the latency of the close's reply,
the open counted as issued before the close.

**Fix.** On another host, a valve command exits only after twice the duration of its own connect, up to 2 s. The next one is then dated after it.

**Rejected.** Dating the open from the latest possible time, as the tester suggested. It would then run after a close that was issued during a stall of the link of under a second.

**Limit.** An open is still refused if its greeting is slower than that margin, or if it follows another program's close within the link's latency. No client can tell that from a later close.

**Cost.** Two round trips before the exit. The command itself is not delayed.

**Tests.** `tests/blackbox/cli/test_forwarded_socket.py`.
