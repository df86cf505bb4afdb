# A read error at a pump's start reused cursors

**Found by** an independent test.

**How it showed.** After a restore and one EIO, `export --after` skipped 20 of 25 readings. A table that was readable but not writable failed every commit, opens included.

**Cause.** The start gave up its cursor range after one failed read, and otherwise put it into every commit.

**Fix.** The range stays due. Each batch with messages tries to store it, and fails with it; other batches leave it out after damage.

**Cost.** With a permanently damaged `cursor_ranges`, no reading is acknowledged until a restore. No export worked in that state before either.

**Test.** `test_start_that_cannot_read_the_cursor_ranges_reuses_no_cursor`, `test_unwritable_cursor_ranges_stop_no_open`.
