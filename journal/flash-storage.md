# Flash storage on a controller

## Problem

Keys, orders and messages share 128 pages of NOR flash. Three constraints conflict. Every word written
while adopting a key costs 41 us on each of about 125 hops. Ten years of readings allow about 310 bytes
each. And 8,192 revoked ids (24 KiB) cannot live in 2.5 KiB of RAM.

Only the chosen design was built. The alternatives below were rejected by calculation, not measurement.

## Decisions

**One ring log for all four stores.** Strict rotation levels wear without erase counters, and recovery
exists once. A record costs 6 bytes plus padding, which makes a 73-byte order 20 words.

**Resynchronize word by word after a bad record.** Closing the page at the first bad checksum is
simpler, but wastes up to 4 KiB at each power loss, and zeroing an old key would hide the new key
behind it. The checksum covers the flash address, so a record copied into a payload is not a record.

**Two message rings.** In one ring, a queued reading pins the oldest page, and commands then fill the
remainder. The split costs lifetime: 11.6 years on 72 pages against 13.6 on 84.

**Settlement records instead of a mark word in each message.** A mark word saves 12 bytes a reading (18
readings a page against 17), but has no checksum and makes settling a range non-atomic. A settlement
names its whole range, so a corrupt one yields "unknown", never "acknowledged".

**No sorted id table.** A merged table makes `is_revoked()` one binary search, but rewriting it costs up
to 6,144 words (252 ms) an order, and two copies need 14 of the 40 pages. Instead the digest merges the
orders in passes of 340 ids. The price is 25 passes over 512 orders in the worst case, and up to 512
searches on a Bloom filter hit. The hardware model charges nothing for flash reads, so the simulator
does not show this cost, and it has not been measured on a Cortex-M4.

**A corrupt order drops only itself.** Truncating the log there would also be a rolled-back disk, but any
subset of the signed orders is a valid state, and this one keeps more thieves revoked.

## Hazards found

- In design: an abandoned multi-chunk order could be completed by the chunks of the next one, because
  chunk positions are computed. Each chunk now names its head; 18 chunks still fit in a page.
- In design: repeated power loss while compaction copies a 7-page order would fill the reserve with
  partial copies. Compaction first discards the pages after the last complete order.
- By the power-loss test of the key store: the first version synced a page header together with the
  page's first record, on the wrong guess that losing either was equivalent. The header could be lost
  and the key kept, outside the log, where the boot-time wipe did not reach it. Headers are now synced
  first.

## Wear under commands

`full_40000.toml` reported 5.5 years for the most worn controller, the one with 16% of its pump's commands.
The estimate itself was wrong: it spread the writes over all 84 message pages, while commands went to a
ring of 8. `HeavyWearTest` counts real erases over 90 days. Years until the most erased page wears out:

| Design | Readings only | 14,112 commands a day | The same, with 23 pages of orders | 1,440 valve openings a day |
| --- | --- | --- | --- | --- |
| Fixed rings, 48 bytes a command | 11.6 | 1.3 | 1.3 | 1.0 |
| Relative records of 24 bytes alone | 11.6 | 2.6 | 2.6 | 1.0 |
| `PageMap` alone | 19.1 | 9.3 | 7.6 | 10.2 |
| Both, but idle spare pages stay in place | 17.6 | 11.8 | 9.5 | 9.4 |
| **Both** (chosen) | 19.1 | 12.6 | 10.1 | 10.2 |

Moving the boundaries of the fixed rings was rejected by calculation: ten years need 62 pages for readings
and 30 for commands, of 84. Relative records for readings were rejected because one corrupt record would
then lose a page of readings, to save 5%.

The simulator's estimate for a one-pump cell of 3,333 nodes (seed 1) went from 8.2 to 13.0 years. It
extrapolates from 150 s, in which the busiest controller gets 24 commands on average, so it varies by seed.

**Retention.** The model test's 100 retained messages had not been verified. The bound is 103, six full
pages of 17 and one message, and `MinimumRetentionOfReadMessagesIsExact` shows that it is reached.

**The worst seed's 10.0 years is sampling error.** The report takes the highest rate of 150 s. In that
window the busiest controller gets 24 commands with a standard deviation of 5, the worst of 12 pumps and 10
seeds gets far more, and the one revocation counts as if it recurred every 150 s. The same one-pump cell
over a longer `duration_s`, at 4645989:

| Seed | 150 s | 3,000 s |
| --- | --- | --- |
| 1 | 12.7 years | 12.8 years |
| 2 | 12.7 | 12.5 |
| 3 | 10.4 | 12.5 |

That agrees with the 12.6 years of `HeavyWearTest`, which counts real erases. Readings are two thirds of
that controller's writes, and 200 of their 236 bytes are payload. Dropping the settlement record would
gain 5%, so the format was left alone, and so was the estimate.

### One allocation cursor

Each logical page searched for a free page from its own last position, so erase counts were random walks.
With send times in the records, the valve load missed the bound of 115 levelled pages, and the test had been
lengthened to 360 days to pass. Levelled pages over 90 days, for the worst of the four loads:

| The search starts at | A restart every 30 days | Every day | Every 3 hours |
| --- | --- | --- | --- |
| The page's own last position | 113 | 98 | 62 |
| One cursor, 0 at boot | 121 | 98 | 44 |
| One cursor, at the outbox's newest page at boot | 120 | 96 | 44 |
| One cursor, at the page's logical index at boot | 120 | 102 | 69 |
| **One cursor, at the log's previous page at boot** | 120 | 115 | 89 |

## A corrupt page header

The ends of a log were the lowest and highest valid headers, so one flipped bit in the first or last
header lost up to 4 KiB of acknowledged records, and a whole log of keys or orders, which usually has one
page. `CorruptByteLosesWholeOrdersOnly` had started after the header. A lost key page also kept its key
outside the log, where nothing wiped it.

The difficulty is that a discarded page also has intact records behind an invalid header.

| Option | Verdict |
| --- | --- |
| A second header in each page, or the sequence number in each record's checksum | Exact, but a new format, and existing flash would stay exposed. Not built. |
| Zero every record of a discarded page | 42 ms a page, half an erase. Not built. |
| Adopt any adjacent page that has an intact record | The index after the last page usually holds the discarded page of the previous lap. One flipped bit in its marker would append old records after new ones. Not built. |
| **Decode the header's redundancy** (chosen) | No change of format and no RAM. |

The discard marker differs from a header in three bytes, so a majority corrects one. The sequence number
and the checksum each name the lap. The checksum has priority, because one flipped bit turns page 1 of a
4-page ring into page 5. If both are corrupt, a page with free space after a full one is the last.

The first version put a page of unknown lap at the front of the log. `PageHeaderTest` showed that in a
full ring this can be the newest page, which would hide the older messages, so it is dropped instead.

## Headers that look discarded, and pages of unknown lap

Two losses remained: a header whose first bytes read 0x00 or 0xFF, and a full page whose sequence number
and checksum were both corrupt. The header alone cannot decide either.

| Option | Verdict |
| --- | --- |
| Discard by zeroing the whole header | Recovers the oldest page too, while its checksum survives. But pages that are already discarded keep theirs, so it needs format version 2 and prevents downgrades. A zeroed header would still be lost. Not built. |
| Discard by zeroing each record's checksum | Any intact record would then prove a page in use. It needs version 2 as well, and up to 255 writes (10 ms) a page. Not built. |
| Flags for "has a successor" in the header's padding byte | A third write to one word, and existing pages have no flags. Not built. |
| Accept a header whose checksum is that of the next sequence number | Covers only damage that spares the checksum, and not the lap. Not built. |
| **Compare record numbers** (chosen) | No new write, no RAM and no change of format. It covers both kinds, whatever the header reads. A boot now also scans the discarded pages, which doubled the time of `PowerLossWhilePagesMoveKeepsEveryLog` (1.4 to 2.9 s, one run each). |

Two hazards were found in design. A settlement has the number of an earlier message, so it cannot be the
lower bound: discarded messages would be above it. And numbers restart if every page of a log is
destroyed, so a discarded page whose header still names its own lap is never appended. A review showed that
this guard is not enough: after every header of an outbox was zeroed, its old pages followed the new
ones at the next boot, and 20 accepted readings counted as settled, for 72 of 88 log lengths. Such a log
now erases its discarded pages at boot, at 85 ms each.

Random damage to up to three pages then failed 20 of 736 cases. A damaged page behind a destroyed one
stayed outside the log, and joined it when appends reached its index. Newer pages are now adopted across
the gap, and none of 1,613 cases fails. Last, a recovered page is lost once it is the oldest, so
appending to it would put new messages at risk. It is closed instead.

A wrapped order log's only page lost its multi-chunk orders with a wholly corrupt header, which the
documentation had not listed: chunks name their head by position, and the lap was taken as 0. The lap
now comes from that position.

## Two writes per word

The chip allows two writes to a word between erases, an interrupted one included. When the model began
to refuse a third, 12 of 85 storage tests failed.

| Third write | Fix |
| --- | --- |
| A boot zeroed a key whose wipe had been torn. | Only an intact record is zeroed, because it has had one write. Anything else is erased with its page, after the current key has moved. |
| A page was discarded twice, or after a torn discard. | Only an intact header is zeroed; a damaged page is erased. |
| A header was written again after an I/O error, and later discarded. | The page is erased before the retry. |

Skipping the one word that may be torn does not work: after a second power loss, nothing shows which
words those are. Telling a clean wipe from a torn one by its zeros is ambiguous too, since a key record
has other runs of zeros. So the first boot after a key change always moves the key, for one erase. Two
power losses in a row can leave part of an old key in a discarded page until that page is reused.

An interrupted write that changed no bit cannot be detected by any design, so the model does not count it.

### Without a rotation in the window

At 5e37a01, `steady_40000` gives 11.3 to 12.0 years on 10 seeds, and 1,800 s of one pump's cell 12.3 to
12.9 on 8. `full_40000` gives 9.7 to 10.4 on 9 seeds, because it counts a rotation every 150 s. The format is unchanged.
