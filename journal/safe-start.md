# Every start of a pump waits for witnesses

**Problem.** A pump whose file system was rolled back [served a thief](bugs/empty-pump-serves-thief.md), because only a recognised copy was quarantined. No detector
can recognise an image. So every start is now treated as one, and the question became how little that can cost.

| Option | Result |
| --- | --- |
| A majority of all controllers after 30 s, as for a known restore | Rejected. Each restart would stop irrigation for half a minute. It stays for known restores. |
| One other node | Rejected. A thief with two devices passes. |
| Another pump, 8 controllers, or a majority of the pump's own if that is fewer | Chosen |

**Evidence.** A segment under a stored session may be a replay, so a witness must answer under a key of this boot. Neighbours do that anyway while links form. Other controllers get a
reject, which makes them start a handshake. A ping would have saved one crossing, but it needs a session, which an image may lack. Rejects are limited to 40 a second,
so that a backlog causes no storm of handshakes. Other segments are held for up to 2 s instead of being dropped, which saves their senders a timeout.

**Measured** in the simulator: 3,333 nodes at full load around a single pump, so that no other pump can help, with three restarts in each run, the last after 50 s without power.
The added wait is the time from the first segment that reaches the pump to the end of the quarantine.

| Profile, power mode, loss | Confirmed after | Added wait | Reading p99 with and without the quarantine |
| --- | --- | --- | --- |
| `gfsk-2m`, low, 5% | 2.6, 2.8, 1.4 s | 0.4, 0, 0 s | 71.5, 72.1 s |
| `gfsk-1m`, low, 15% | 2.4, 2.8, 6.1 s | 0, 0, 1.5 s | 104.7, 105.6 s |
| `gfsk-2m`, always on, 5% | 0.4, 0.4, 0.6 s | 0, 0, 0 s | 68.4, 68.5 s |

In 7 of 9 restarts the neighbours had confirmed the state before any route carried a reading. The outage sets the percentiles. The field of 40,000 was not run.

**Cost.** A pump that reaches at most half of its controllers, fewer than 8, and no other pump needs the operator at each start. That happened in 2 of 800 random scenarios, in which a mass
revocation had split a sparse field. The checker now counts such a pump as cut off.

**Wrong guesses.**

- An empty pump was meant to wait for a majority of its site list. A new farm is installed one controller at a time, and the first must work. So it waits only once a
  controller claims an earlier session. A thief with an erased disk makes no such claim. After a restart, that thief was all that the pump had heard, and
  confirmed it. The file `station.unconfirmed` now keeps the status truthful, although the pump still serves.
- An empty pump first counted as a witness once it had any neighbour. That neighbour can be the thief of the pump beside it.
- Spares that had been switched on once counted as controllers, so four of them in storage stopped a farm of three.
- A controller that a corrupt order may have revoked counted too, although the pump refuses it.

Messages wait like opens, because they are meant for an honest controller.

**Tests.** `SafeStartTest`, `SafeStartQuorumTest` and `tests/blackbox/daemon/test_outdated_pump.py`.
