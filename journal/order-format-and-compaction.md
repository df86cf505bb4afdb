# Order format and compaction

## Problem

An order may list 8,192 ids (24,576 bytes), a frame has 250 bytes, and a controller has 64 KiB of RAM.
The usual order lists one id, and the time to spread it is the product's main figure. Nodes keep orders
as proofs, in a log of 512, and only the root can sign a shorter proof.

## Format

Only the last option was built. The other figures are arithmetic from the 30 ms cost of a signature check.

| Option | Cost for 8,192 ids | Verdict |
| --- | --- | --- |
| One signature over the whole order | 24 KB buffered before any check | A neighbour can fill the flash with unverified data, and one bad chunk restarts the transfer |
| A signature per chunk | About 170 checks, 5 s of CPU per node | Too slow |
| Merkle tree | 7 hashes, 112 bytes, in each chunk | Halves the payload to allow an arrival order that we do not need |
| Hash chain from a signed head | One check, 16 bytes per chunk, 26,630 bytes | Chosen |

The layout depends only on the id count, and ids ascend, so a node binary-searches an order in flash with
no index in RAM. A single-chunk order omits the hash: one id takes 73 bytes, and a head holds 34. A
16-byte hash suffices because the root chooses the contents, so a forger needs a second preimage.

## Compaction

We ran four policies until 8,192 ids were revoked, with several batch sizes. Each cell is the peak number
of orders in the log, its peak size, and the share of orders that compaction pushed beyond one chunk.

| Ids per revocation | Never merge | Always cumulative | Merge to fill a head | Also merge 16 at 320 orders (chosen) |
| --- | --- | --- | --- | --- |
| 1 | 8,192, 598 KB, 0% | 1, 27 KB, 99.6% | 272, 44 KB, 0% | 272, 44 KB, 0% |
| 1 to 5 | 2,730, 216 KB, 0% | 1, 27 KB, 99.7% | 253, 42 KB, 0% | 253, 42 KB, 0% |
| 12 | 683, 72 KB, 0% | 1, 27 KB, 99.7% | 341, 48 KB, 0% | 320, 47 KB, 0.3% |
| 18 | 456, 56 KB, 0% | 1, 27 KB, 99.8% | 456, 56 KB, 0% | 320, 47 KB, 2.0% |
| 1 to 60 | 269, 45 KB, 0% | 1, 27 KB, 58.7% | 209, 41 KB, 0% | 209, 41 KB, 0% |

The chosen column is `OrderLedger`; the others were size-only models and are not committed.

- Cumulative orders keep the log minimal, but a single revocation grows to 125 chunks.
- Filling a head costs no extra frame, and with single revocations only every 34th order is larger than
  73 bytes. It fails for batches of 18, because no two fit in one head. 456 orders still fit, but leave
  little slack: a merging order that is signed and never submitted leaves up to 33 orders in every log.
- The second tier restores the slack. Its largest merged order in these runs had 7 chunks.

Overlapping requests, such as a list of the last 500 thefts, would store ids many times. An order
therefore absorbs every earlier order that it overlaps, which keeps the remaining orders disjoint. The
cost is that repeating one id from a large order repeats the whole order.

An order that adds no id does not update the authority's model, because up-to-date nodes do not store it.
For the same reason, the cumulative order that repairs a full log also raises the rotation count.
