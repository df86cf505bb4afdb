# A full disk on a controller's host stopped messages and opens

**Found by** an independent test of the [inbox archive](inbox-resume-skips-messages.md). After 152 messages the controller
acknowledged no more, although a client read them all. Version 0.2.0 continued.

**Cause.** The flash evicted only what was durable in the archive.

**Fix.** While the archive cannot be written, the daemon keeps up to 8,192 messages in memory, lets the flash evict those
that were read, and writes them once it can.

**Cost.** If the daemon also restarts in that time, a client that had been sent those messages but had not processed them
gets `messages_missing`.

**Test.** `test_unwritable_archive_stops_no_message_and_is_completed_later` in `tests/blackbox/daemon/test_inbox_resume.py`. It
replaces a test that waited for the stall.
