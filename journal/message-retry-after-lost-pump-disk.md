# A retried message arrives twice after a lost pump disk

**Found by** an independent check of recorded histories, and repeated on real processes. It is open.

**Cause.** Only the pump's database knows a message's request id. An open also carries a tag that the controller remembers, but a message does not.
For the same reason a retried close or cancel runs again; a close can only end an opening.

**Considered, not built.**

- A tag in the segment. A message of 200 bytes fills the frame exactly, so this would cover only shorter ones.
- A short tag in place of the timestamp. The pump would lose its round trips, and a collision would silently drop an acknowledged message.
- Comparing payloads. Two requests may have the same one.
- Announcing the tag in a segment of its own. This would work. It doubles the segments of each such message, and needs a new flash record that holds the
  message and its tag in one write. There was no time to build and test that.

**Test.** The expected failure `test_message_retried_after_a_lost_pump_disk_is_delivered_once`.
