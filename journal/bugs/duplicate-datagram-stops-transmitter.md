# Two late datagrams stopped a node's transmitter

**Found by** an independent review of the medium. After 5.3 s of loss and one late duplicate in each direction, a
controller delivered nothing more, while its status showed a route.

**Cause.** The duplicate made the medium attach the node anew, with the same acknowledged sequence as the old attachment's
last reply. The node took both replies, changed its attachment three times, and failed a request that the medium was still
running. The medium acknowledged the next request without starting it, and the node waited for its result for ever.

**Fix.** The node accepts another attachment id only in a reply to a message that it sent with the current one. An ended
attachment cannot have seen such a message.

**Rejected.** Demanding a greater sequence fails if the old attachment had acknowledged more than the duplicate. A list of
retired ids fails if the node sees the two attachments in the wrong order.

**Cost.** None.

**Test.** `tests/radio/udp_radio_test.cpp`.
