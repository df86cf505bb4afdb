# The floor of a node's revocation state

## Problem

One flipped bit in a stored order and a restart took a node from epoch 2 to 1, where it linked with the
thief. A pump whose writes failed refused an order, and later committed readings that the thief had sent
after the hand-over. In both cases the node had known a state that its flash could not prove.

## Options for the floor

| Floor | Result |
| --- | --- |
| The stored key's epoch | Free, but the thief can relay any newer order, which restores the number without its own id |
| A 128-bit Bloom filter beside the key | Saturates at about a hundred ids |
| A second copy of every id | Exact, but needs 6 pages at 8,192 ids, and the key region has 4 |
| **Counts of ids by remainder modulo 32** | 8 more words per key (0.33 ms), at any state size. Each newly revoked id hides a lost one with probability 1/32. |

Only the last was built. A pump's database gives a second floor, which matters because a backup has no
flash image.

An order that cannot be written raises the same floor, so one rule covers both faults: below it, no key.
The Bloom filter cannot select the staged readings to discard, because a false positive would drop an
honest reading whose position had already advanced. The pump holds its commit instead.

## A checksum that a superset can verify

The thief can relay every newer order, so one order of 32 consecutive ids hid any lost id for certain. The
key's record now also has the XOR of the ids' hashes, which must lie in the span of the stored ids' hashes.
A true superset always passes, so the test cannot strand a node that has all its orders, and it needs no
write at the time of the loss. It costs 8 more words per key and 512 bytes of stack, and stops
discriminating at about 250 ids. No 32-byte summary can do much better, because each id needs a bit.

Marking the deficient remainders until a witness confirms the state was rejected: a lost order of 200 ids
marks them all, and no neighbour could then be a witness.

## A wrong guess

The first version waited for a lost order without limit, on the assumption that some node has it. About 1
in 800 campaign seeds left a node without a key. In seeds 701593 and 701843, orders had been submitted only
to a full disk. Now four submissions are retried instead of one, and after 15 s a node takes the key of a
neighbour that the lost order cannot have revoked. In seed 701767 the node was isolated and below an epoch
that it had adopted, so waiting was right.

## The key behind a damaged header

The review that found a lost key after a power loss also noted that `load_newer_pages()` ignored a failed
erase. These were two defects. The key was lost because recovery looked for a page that seems discarded
only after the log's last page, and the power loss had left an empty page there. The failed erase let
discarded messages return. Each now has a test that fails without its fix.

## A revoked pump, and no floor at all

In seed 800941 a corruption destroyed both the order that revoked a pump and the key's record. The
controller returned to epoch 0 and sent its queued readings to that pump.

| Evidence | Verdict |
| --- | --- |
| Wait for neighbours to confirm the state | They may lack the order too, or be stolen |
| Correct single bytes by the CRC | Fails on a second error in each record, or a lost page |
| Hold readings after any loss of the key | Nothing could ever release them |
| **Four 12-byte records of the revoked pump's id, in a third region** | Written only when the controller's own pump is revoked |

A rolled-back or replaced disk still has no evidence. Such a controller is like one that never got the order.

## Orders that a full disk received

A node that could not store a received order remembered that the order existed, but not the order. If its
neighbours with the order were then revoked or cut off, it waited without a key for ever, and so did a whole
island. It also sent no beacons, so a neighbour that it had never heard could not find it.

| Runs with a violation, of 80 seeds | Scenario 810085 | 749888 | 747236 |
| --- | --- | --- | --- |
| Before | 5 | | |
| Probe beacons without a key | 3 | | |
| The same at af022c4 | 9 | 30 | 16 |
| Also received orders are kept and retried | 0 | 0 | 6 |
| The wait for a refused order ends after 15 s (55bec33, withdrawn) | | | 0 |
| **A refused order counts from its last chunk, and is retried from RAM** | | | 0 |

The beacons alone made no measurable difference. In scenario 747236
every node of an island verified its head and excluded the ids in it, which cut the strip. No node of the
island had the whole order or a key, so none could be a witness.

Our first fix let such a node generate a key for its stored state. That met the deadline by breaking a stronger
promise: the node sent under a key that it knew to be superseded. So had the older rule that took a witness's key
after a refusal. Both are gone. Orders of several chunks are now verified to their end and kept in RAM, up to 400
ids.

The real defect was that a refused head had an effect at all. A node with a working flash keeps its key until the
last chunk, and early relays carry a head far beyond the nodes that get the rest. A refused order now also counts
from its last chunk.

One version retried without first withdrawing the frame in the radio, because a node without a key seemed to have
nothing to withdraw. In seed 5982, statuses then went to nodes that the retried order revoked.
