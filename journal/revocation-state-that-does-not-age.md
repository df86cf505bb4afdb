# A revocation state that does not age

## Problem

A network could revoke 8,192 ids, about nine years of replacements. Long before that, each order rehashed and checksummed every
stored id, and the Bloom filter passed most frames on to a search of every order. 65,536 ids of 3 bytes do not fit in the
84,000 bytes that the order region can hold beside its compaction.

## Decisions

| Question | Choice | Rejected, without a prototype |
| --- | --- | --- |
| Flash | Orders are Rice-coded, chunk by chunk: about 1 byte for each of 8,192 ids among 320,000. | One signed bitmap takes 45 KB. The log cannot hold two, and it would not cross 250 hops at 250 kbit/s in 60 s. |
| Lookup | A bitmap of the first 319,488 ids in RAM. A Linux host allocates only the blocks in use; one untouched allocation of 39 KiB still became resident in the simulator. | A Bloom filter of 8 KiB passes 63% of the ids. A local index in flash needs pages that do not exist, and its own recovery. |
| Digest | A tree of 65 cached leaves over that bitmap | A thief chooses the subset of the orders that a node sees, so it can solve for a collision of a sum of hashes. Multiplicative and lattice hashes cost milliseconds for each id at boot. |
| Upgrade | States of up to 8,192 ids keep their hash chain, now read from RAM. | Stored keys and every pump's controller records are bound to it. Converting them needs the old state, which a corrupt order hides. |
| Catch-up | An order of several chunks absorbs others of its size, 8 at a time. | Merging at every order makes a theft's order as slow as the history. Single revocations still merge only when the log requires it. |

The checksum that detects a lost id failed silently at this size. It asks whether some subset of a bucket's ids produces the stored
sum, and with 64 ids in a bucket, from about 16,000 in all, one always does. Now only 8,192 of the newest ids may be outside that subset.

## Gains

Instruction counts of the Cortex-M4 image, or simulated seconds for one seed unless stated. The rows name the change that acts on
them; I did not measure the changes apart.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Bitmap | Digest of one more id among 8,000 | 69 ms | 33 ms |
| Tree | The same among 25,000 | refused | 2.0 ms |
| Bitmap | Boot with full logs | 0.69 s with 8,000 ids | 0.76 s with 25,000, 1.1 s with 64,000 |
| Both | Last adoption on a strip of 3,000 nodes after 25,000 revocations, 4 rotations | refused | 1.12 to 1.15 s; 1.10 to 1.15 s without a history |
| Packing | One order of 8,000 ids on that strip | not measured | 4.0 s |
| Packing and merging | A line of 40 nodes at 250 kbit/s that missed 150 orders of 50 ids, 6 seeds | 61 to 97 s on the old model | 32 to 52 s |
| Packing and merging | 681 nodes of that strip with empty disks fetch 25,000 ids of 120 orders after a heal | refused | 22.4, 30.8 and 31.5 s for 3 seeds, where the goal was 30 |

The image's RAM grew from 132 to 173 of 176 KiB. That is the price, and it leaves little for anything else.

## What still grows

- Up to 8,192 ids the digest takes 4 us for each. That bounded cost is what avoids a migration.
- Ids from 319,488 on are searched and hashed in flash, as all ids were.
- There is no single signed state, so `rotate --cumulative` stops at 8,192 ids.
- Near the limit of the log, a single revocation can carry a compaction of up to 38 chunks, or 68 with unindexed ids.
- After a corrupt order, or a power loss between a large order and its checksum, the elimination scans 8,192 ids for each changed
  bucket. I estimate 8 s on the image for the largest order, once.

The search for a state of 0.1.0 stays, [outside the core](source-layout.md). Deleting it would leave a node without a key for good if
its neighbours have compacted its corrupt order, which they now do sooner.

## Against the goals

Simulated seconds at f2da7f0b, for seeds 1 to 3 unless stated. No run violates a promise, except that the line's are not checked.

| Goal | Method | Result |
| --- | --- | --- |
| A rotation in the tenth year within 1.5 s, and 1.2 times the control | `tenth_year.toml` and `strip_control.toml`, four rotations each | 0.69 to 0.85 against 0.67 to 0.78. The slowest of each seed: 1.09, 1.00 and 1.04 times. |
| One order of 8,000 ids in 20 s | A roster of that strip with its history, plus 8,000 stopped controllers with random ids below 219,000 | 3.2 to 3.4 |
| 25,000 missed ids within 30 s of the heal | `scenarios/tenth_year_heal.toml` | 7.8 to 8.6 |
| 150 missed orders of 50 ids in 60 s on `oqpsk-250k` | The line of `CatchUpDeadlineTest.LineHealsInTimeAfterManyLargeOrders`, seeds 1 to 12, at 0966e152 | 21.5 to 47.5 |
| On the air in 2 s with a full outbox and 25,000 ids | `boot_full_25000_ids` of `tests/firmware/test_costs.py` | 0.76 |

At db5d50b4, before the repairs of late adoptions, one of those 12 rotations took 1.92 s: a single node missed the flood and asked late. The same runs showed that the harness
counted the history twice in the epoch that `lockout_s` waits for, so no tenth-year run had an answer. It is now 2.5 to 3.6 s, like the control's.
