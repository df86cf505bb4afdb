# The simulator's memory, and large fields

## Problem

A node took 232 KiB (5,200 nodes, 1 Mbit/s, 15% loss). A district of 100,000 should fit in 12 GiB, which is 126 KiB each.

## Where it went

The expectation was the relay tables alone. A heap profile found as much in a place that nobody had counted.

| Part | Before, KiB | Change | After |
| --- | --- | --- | --- |
| Disk checkpoints of the boot, whose vector kept its capacity | 57 | A list, and none at the start of a divided field | 0 |
| Packet queue, receipts and reverse paths | 56 | Untouched small pages; the reverse paths' sets double on demand | 9 |
| The rest of the node | 63 | None. It stays on huge pages. | 63 |
| The nonce audit at the moment of its growth | 9 | 32 shards that grow by half | 9, with more seals in the later run |
| The recording of key frames, and the secrecy check's list | 17 to 19 | Packed blocks; views instead of parsed frames | Not measured |

Without the last row, the run takes 123 KiB a node, and 9,000 nodes take 132 to 144.

## Two more tables

A histogram of the heap gave 104 KiB a node after 100 s without any recording: 64 for the node, 13 for its touched table pages, and 27 of heap, of which the nonce audit had 11.

| Part | Before | Change |
| --- | --- | --- |
| The nonce audit | 12 bytes for each sealed frame | A link frame is never sealed twice, so one entry holds a bitmap of 32 counters. An equal input under one counter is now a violation too. |
| Each pump's two copies of the site list | 48 bytes a device in each: 0.6 GiB in the district | 4 bytes a device |

[The district](district.md) has their effect together.

## Thieves

Regions with attacking thieves shared one adversary, so they ran one after the other, in batches shorter than a turnaround. A lock
would have made the result depend on the threads. Each such region now has a replica, and the replicas exchange their generated keys
between batches of 2 ms. The gain was not measured.

## What failed

No field of 100,000 nodes ran to its end. Three ran at once on 32 threads, and were stopped after 780 s:

| Field | Threads | Simulated seconds |
| --- | --- | --- |
| 100,000 nodes, 64 pumps | 8 | 76 |
| The same in its tenth year | 16 | 141 |
| 250,000 nodes, 128 pumps | 8 | 30 |

That is about 850 µs of CPU for each node and second, against an estimate of 100 from small fields, which was not checked on a short run
first. No function takes more than 6%. One untested explanation is that a thread with many regions changes between them every sixth of
a turnaround, and so finds none of them in its cache.
