# Open: the loss of a log's whole newest page is not reported

**Found by** the work on [corrupt records](corrupt-message-skipped-in-silence.md).

**How it shows.** If all 4 KiB of the newest page of a controller's outbox or inbox are overwritten, up to 18 queued readings or 19 messages of 200 bytes
vanish as they do with a rolled-back disk: no gap, and no skipped cursor. So do the last messages if smaller damage takes the last record and its marker. Any older page is reported.

**Cause.** The commit markers that prove a loss are in the same page as their records.

**Considered, not built.** A high-water mark in the inbox's control log would evict unread valve commands within hours, and by calculation shorten the flash's life to
below ten years. No logical page is free for one. `fieldmeshd` could keep the mark in a file of its own, but it would have to tell a destroyed page from a replaced image, on which the
valve's restore detection depends. There was no time for that.

**Test.** `test_readings_of_a_destroyed_newest_page_are_counted`, expected to fail.
