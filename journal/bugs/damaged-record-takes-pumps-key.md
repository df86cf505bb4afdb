# One bit of a controller's record took the pump's key

**Found by** an independent test.

**How it showed.** The pump claimed to lack an order, had no key and sent no close. `backup` accepted the database.

**Cause.** The floor of the revocation state is the highest epoch of any record, and records had no checksum.

**Fix.** Each record has a [checksum](../row-checksums.md). A damaged one is ignored and never replaced: that controller gets closes, but no acknowledgement. `backup` verifies all checksums.

**Cost.** 15 bytes for each controller, and one read before each write of a record.

**Test.** `test_damaged_record_holds_one_controller`, `test_damaged_page_of_records_holds_only_its_controllers`.
