# A client that resumed from its cursor missed acknowledged messages

**Found by** independent tests of the valves (a hung follower; unread valve commands) and of the connectors
(`fieldmesh inbox --follow` with its output on a full disk).

**Symptom.** A controller's client resumed with `after` and `boot`, and silently missed 171 of 300 messages, or 236 of
400 valve commands.

**Cause.** A message counted as read once it was in the socket's buffer, and the flash then evicted it. Valve commands
were evicted unread. Nothing reported the gap. The command line also kept reading after its output had failed.

**Fix.** The daemon copies every message to `inbox/`, and lets the flash evict only what is durable there. The archive
keeps 8,192 messages, several times what a socket buffers. Past that, after damage, or after a pump's pruning, a resuming
request fails with `messages_missing`, and any other gets `skipped_count`. The command line stops at a failed write.

**Rejected.** Acknowledgements by the client would stall every existing follower after 119 messages, and opens behind
them. An empty socket buffer shows only that the client's library has the bytes. Holding unread valve commands would stop
irrigation on a controller whose host only polls `valve_state`.

**Cost.** Up to 4 MiB of disk on a controller's host, and one synced file for 16 messages. A full disk
[is a special case](full-host-disk-stops-opens.md).

**Test.** `tests/blackbox/daemon/test_inbox_resume.py`.
