# A damaged position made readers skip messages

**Found by** an independent test. The twins were found by reading.

**How it showed.** One flipped bit of `service.db` made the MQTT bridge skip 64 readings. The boots in `node.json` and the ranges in `cursor_ranges.json` could do the same to `fieldmesh inbox`.

**Cause.** None had a checksum.

**Fix.** All three have one. A wrong one makes the messages repeat.

**Cost.** `service.db` has version 4, and `cursor_ranges.json` version 2.

**Test.** `PublishPositionTest`, `test_damaged_boot_record_repeats_messages`, `test_damaged_cursor_ranges_of_a_controller_skip_no_message`.
