# The table of heard devices dropped ids in silence

**Problem.** A pump stored at most 200,000 devices that other pumps had reported, fewer than a farm may have. Beyond that it dropped ids, and `lockout` could answer "Yes" without a device that
no summary listed any more. One update of a stolen pump can fill the table.

**Fix.** The limit is now 320,000 for each reporter, and the answer is "Unknown" while a reporter is full. One limit for the whole table was rejected: a stolen pump would make the answer unknown for good, because
nothing would show whose devices were dropped. Now a site list that has replaced that pump ends it, as it ends the wait for its invented ids. The entries of a full reporter never move to another, so
the stored table shows the overflow after a restart.

**Tests.** `HeardDevicesTest` and `test_answer_is_unknown_once_a_pump_has_reported_more_devices_than_are_stored`.
