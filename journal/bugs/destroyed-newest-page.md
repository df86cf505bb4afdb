# The loss of a log's whole newest page was not reported

**Found by** the work on [corrupt records](corrupt-message-skipped-in-silence.md).

**How it showed.** If all 4 KiB of the newest page of a controller's outbox or inbox were overwritten, up to 18 queued readings or 19 messages of 200 bytes
vanished: no gap, and no skipped cursor. So did the last messages if smaller damage took the last record and its marker.

**Cause.** The commit markers that prove a loss are in the same page as their records.

**Fix.** `fieldmeshd` keeps the ends of both logs in a file, and the next boot treats the missing messages as corrupt. The archive
then still supplies those that it has saved. The boot also takes a new copy id, so that the pump repeats no open that may have run.

**Wrong guess.** It seemed necessary to tell a destroyed page from a rolled-back image. Both have lost the same messages. Only an image with another holder
ledger would give a false gap, so the mark has the ledger's checksum.

**Cost.** A third sync for each message of a controller's daemon, and 8 bytes of RAM.

**Without storage beside the flash,** the inbox's control log now records each outbox page that gets a message behind a queued one, or without a route.
A boot that finds the page missing reports a gap without a count. That costs two records for each page during an outage.

**Still open** on such a port: a page whose only unacknowledged reading was in flight, smaller damage of the last record and its marker, and the inbox. A record for every page
would wrap the control log in about two days, and one for every message within hours, evicting unread valve commands. A tally in the previous page needs 2 bytes for each
of up to 170 messages, and a page of 18 readings has about 40 to spare. No logical page is free.
`DestroyedReadingInFlightWithoutAHighWaterMarkIsExpectedToLeaveNoGap` expects the failure.

**Failed attempt.** Destroying what a write has touched leaves the flash as it was before that write, so any fix needs a second write in another page. A record for every outbox page
did report the reading in flight. But in plain operation it evicted a valve command after 3,762 readings, or 31 hours, and with it the request ids before the last 32. It would also claim a loss
for each destroyed page whose readings are all acknowledged. That risks a repeated open to report one reading that nobody has acknowledged, so it was undone.

**Test.** `test_readings_of_a_destroyed_newest_page_are_counted`, `test_commands_of_a_destroyed_newest_page_are_reported`,
`DestroyedNewestPageCountsOnlyTheReadingsThatNoPumpHas`, `HighWaterMarkRaisesNoGapForAFlashFromBeforeAnAssignment`,
`DestroyedNewestPageWithoutAHighWaterMarkLeavesAnUncountedGap`.

**Resolved** by [range reconciliation](../range-reconciliation.md). The pump's handshake states the position that it has had acknowledged, and the controller uses up the cursors of the messages that it lacks before that. Readings of a destroyed page that no mark counts fall in the `unverified` interval of the restart.
