# A retried message arrived twice after a lost pump disk

**Found by** an independent check of recorded histories, and repeated on real processes.

**Cause.** Only the pump's database knew a message's request id. An open also carried a tag that the controller remembered, but a message did not.

**Rejected.**

- A tag in the segment. A message of 200 bytes fills the frame exactly, so this would cover only shorter ones.
- A short tag in place of the timestamp. The pump would lose its round trips, and a collision would silently drop an acknowledged message.
- Comparing payloads. Two requests may have the same one.
- Sending the tag and the message in one step. A saturated pump's queue frees one slot at a time, and would refuse every message after its tag.

**Fix.** The tag precedes the message in a segment of its own, and the controller stores both in one record. For a tag that it holds, it only advances
its position. The tag covers the payload, so an id that is reused for another message drops nothing.

**Closes.** A retried close could end a later opening. The controller now stores a close's tag too, and answers a known one with `duplicate`, also when a request
names the close. Three ways in which that could have lost a needed close are excluded: the tag has its own label, so an open's id stops no close; a request
omits the tag if the close also stands for an earlier one; and a cancel does not rely on a close with an id. The ring of tags grew from 16 to 31 (120 bytes of RAM).

**Regression.** The first tags were the same on every pump, so that a retry after a move was recognised too. An independent test of the fix showed that two pumps'
clients that number their own requests then lost a close and a message, without any fault. The tags now cover the pump's id, and a retry at another pump is a new
request (`IdsThatAnotherPumpHasUsedDropNoMessageAndNoClose`). A client that reuses its ids at a pump with an emptied disk cannot be told from one that retries.

**Cost.** A message with an id takes two segments, and a full flash record: 56 bytes instead of 28 for a payload of 16. The controller scans up to 32 KiB of flash for each.
The flash has format version 4, and `node.json` version 3. The controller forgets a tag with its message, after 103 further ones at the earliest.

**Tests.** `test_message_retried_after_a_lost_pump_disk_is_delivered_once` and `RequestRetryTest`.
