# A corrupt record or page header lost messages in silence

**Found by** a review of the documented limits.

**How it showed.** One changed byte in the first or last queued reading, or in the last acknowledged command, and the message was gone: no gap,
no alarm, no skipped cursor. A zeroed header of a log's first page lost the page, and with the only page the whole log.

**Cause.** A corrupt last record looked like a torn one, so its number was used again. Before the first settlement no pump was responsible
for counting a loss. A header that looked discarded was believed for the oldest page, even in a log that had never been full.

**Fix.** A commit marker follows each message once its record is durable. A marker without its record keeps the number in use, so the pump counts a gap
and a reader of the inbox gets `skipped_count` or `messages_missing`. The first pump is responsible for a disk's first numbers. A log that is too short to
have evicted a page takes its first page back.

**Failed attempts.** Counting garbage with a plausible header as a lost message also counts some torn writes, which were never accepted. A high-water mark in the
inbox's control log would survive a destroyed page, but it would evict unread valve commands within hours. Wiping a failed append from its start left
its marker behind after a power loss, which the property test showed as an invented loss; the marker is now wiped first.

An independent test of the fix found four more faults. A burst across two records hid an intact later marker, and a long corrupt tail took a scan for each
number: any later marker now proves the earlier ones, and the end is found by bisection. One corrupt byte could imitate a settlement, which now spans two bytes. One corrupt
bit undid a settlement, so after a move two pumps had the reading: the status now tolerates one and the number two. The marker's last bit, or worse damage, still undoes it,
because the other guess would acknowledge a reading that no pump has. A last marker that reads as erased cannot be told from a power loss before it.

**Cost.** One more word and one more sync for each message. The wear of application commands rises by a sixth, which rarer checkpoints
and cheaper settlements offset.

**Test.** `test_corrupt_flash.py`, `CorruptLastMessageKeepsItsNumber`, `FirstPageOfAShortLogSurvivesAnyHeader`, `OutboxLogTest`.
