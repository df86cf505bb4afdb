# A close of all valves, and a single close behind it

**Problem.** On a pump with 6,666 controllers, a close of all valves took 35.5 s, and a single close waited for 35.0 s behind it. Over MQTT the
group ran on the connection's thread, so the keepalive expired and the response was lost.

All times are from one busy 32-core machine, with a load of 40 to 60, and a site list of 40,000.

| Change | Group over HTTP | CPU time of the daemon |
| --- | --- | --- |
| Before | 35.5 s | |
| No list of all controllers for each command | 1.3 to 3.3 s | 1.0 to 2.4 s |
| No recount for the command mark | 0.6 to 1.1 s | 0.35 to 0.56 s |

The first guess was that the list was the only quadratic term. A profile then showed 40% of the daemon's time in `pread`: after each commit, the
restore detection counted the rows of `controllers` and the failed commands. A fast disk means small batches, and so more counts. Each commit now adjusts
both counts by its own rows.

**The single close.** Even a linear group takes a second, and several can queue.

| Option | Why not |
| --- | --- |
| Run the group in slices on the one thread | The close still waits for the site list, the selection and a stalled slice. |
| Give the close its own channel | Channels are ordered by time. Two MQTT commands of one TCP segment have equal times, so an overtaken open would run after the close. |
| Order by connection, as before | A queued group has not connected yet, so it would count as later. |
| **A sequence number for each arrival** | Chosen |

A group runs on its own thread. Meanwhile only single closes start, from anywhere in the queue. The node compares `channel_sequence`, so it refuses an
open that the close has overtaken, and accepts one that arrived after it. The single close took 0.04 to 0.06 s during a group over HTTP, against 0.02 s alone.

**Cost.** An open that a close has overtaken is `superseded`, where it used to be stored and then withdrawn.
