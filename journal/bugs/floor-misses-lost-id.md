# Many revoked ids hid a corrupt order

**Found by** the analysis of the floor's checksum, and listed as a limit. With about 250 stored ids or more, newer orders could restore
every count and span every sum. A node whose order against a thief was corrupt then took a key beside that thief.

**Cause.** The key's record has 256 bits of checksum, and a subset test needs more than one bit for each id.

**Fix.** The maintenance that follows a rotation appends a checksum of 256 buckets to the key, as up to 10 records that omit the empty
buckets. The node checks it at each boot and whenever it drops a corrupt order.

| Rejected | Why |
| --- | --- |
| Subtracting the intact ids at boot | After a second restart, nothing says which orders are newer than the key. A wrong guess leaves the node without a key for good. |
| Storing the Bloom filter | At 8,192 ids it hides a lost id three times in four |
| Writing it with the key | Up to 21 ms more at each hop of a rotation |

For the 3 s between a key and its checksum, only the small checksum existed, until a [later fix](early-restart-forgets-corrupt-order.md).

**Cost.** 2 KiB of RAM, and 9 bytes of flash for each revoked id and key, up to 2.4 kB.

**Test.** `ThousandsOfOtherIdsDoNotHideTheCorruptOrder`; `tests/core/epoch/key_checksum_test.cpp`.
