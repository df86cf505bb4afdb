# `storage_error` outlasted the fault

**Found by** an independent test of the valve fixes. A pump's writes failed for 10 s after its start, and the error stayed for over 90 s more.

**Cause.** Only a successful sync of the flash image clears it, and the node had nothing more to write there.

**Fix.** The daemon repeats the sync every 10 s while the error lasts.

**Test.** `test_storage_error_ends_with_the_fault_although_nothing_more_is_written` in `tests/blackbox/daemon/test_disk_faults.py`.
