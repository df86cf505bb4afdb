# The end-to-end transport

## Problem

A 200-byte reading leaves 14 bytes, 8 of them the tag. The other 6 must give a unique nonce, a message
id, the battery level and proof of the controller's revocation state. Either disk may be restored from
a backup without its node noticing, and relays may replay anything.

## Decisions

The alternatives in this table were rejected by reasoning and were not built.

| Choice | Alternative | Why not |
| --- | --- | --- |
| The full message id is associated data; 8 bits are sent | 2-byte stream handle and 4-byte sequence | No room for status, and a restored pump can assign a handle twice. |
| The full state digest is associated data; 1 byte is sent | 16 bits of the digest, or the epoch | The first is wrong once in 65,536 rotations; the second confuses the two sides of a partition. The cost is that a segment sealed under a state that the pump never held is retransmitted. |
| An explicit counter is the upward nonce | The sequence number | The status changes between retransmissions, and the counter's echo gives unambiguous round trips. |
| One key per command id | A stored counter, or a key per pump boot | A stored counter rolls back; a boot key needs its own replay-proof exchange. |
| Streams change by compare-and-swap | Numbered requests | After a rollback, a delayed request closes a stream that still needs a refill. |
| Noise IX | XX | The pump's position arrives in the second message and the third is an ordinary segment. The id that IX reveals is in the routing header anyway. |
| One atomic `commit_batch()` | An open transaction in the store | A failed commit is simply retried from memory, and no store holds uncommitted state. |

## Spreading the first handshakes

The first guess was a window of 0.1 s x cost², at most 50 s. It was too short. Hellos travel towards
the pump from many senders and replies leave from one, so past the channel's capacity the replies
starve and their timeouts add more hellos.

Measured at commit 2ae30c4 (one channel, receivers always on) with temporary counters in the pump:
the field of `scenarios/overload.toml`, 3,333 nodes, seed 1, one run each.

| Profile | Window | Hellos received / replies sent, first 30 s | Sessions after 90 s |
| --- | --- | --- | --- |
| `gfsk-2m` | 0.1 s x cost², at most 50 s | 4,122 / 537 | 1,288 |
| `gfsk-2m` | 0.3 s x cost², at most 80 s (chosen) | 1,871 / 1,290 | 3,331 |
| `oqpsk-250k` | 0.1 s x cost², at most 50 s | 308 / 199 | 100 |
| `oqpsk-250k` | 0.3 s x cost², at most 80 s | 297 / 150 | 80 |

The wider window does nothing for `oqpsk-250k`. There the pump received about 10 segments a second,
while 3,332 controllers at the longest hello timeout offer about 85. A controller without a session
has no round-trip sample, so it cannot tell congestion from an outage. A congestion signal from the
mesh is the likely fix and has not been tried.

## What the tests found

The 100 fixed seeds of `RandomFaultTest` passed at once. 12,000 more gave 8 failures, of which three
were traced:

- **A false acknowledgement** (two seeds). A flash write failed but left its record in a snapshot,
  and the next message took the same id. After the restore, the refused message was delivered and the
  accepted one was acknowledged. Both senders now start a new stream after a failed write.
- **An error in the test** (one seed). A snapshot held unsynced writes, so two restores of it had
  different bytes. The test now decides them when it takes the snapshot.

The same run then gave 2 failures (seeds 400760 and 401363). In both, a refused message survived only
in a snapshot, on a stream that the pump never saw, and arrived late after the restore. The disks are
then identical to those of a controller that queued a new message after a rollback and rebooted.
Failing such streams would discard accepted readings in that commoner case, so they are delivered.
The test still reports these seeds, and `docs/transport.md` states the limit.

Five safety checks were removed one at a time. Removing the compare-and-swap or the anchor check went
undetected, so each now has a directed test.
