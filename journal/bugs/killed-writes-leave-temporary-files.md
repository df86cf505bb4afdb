# Each kill during a file's replacement left a temporary file

**Found by** the sweep that kills a controller's daemon at each sync.

**How it showed.** The sweep did not end: each start synced one more file than the last. A kill during the first start leaves 512 KiB, so a restart loop could fill a small disk for good.

**Cause.** `write_file_atomically` uses a new name each time, and nothing removed the old ones.

**Fix.** The daemon removes them at its start. A writer holds a lock on its temporary file, so that one of a running station stays.

**Test.** `test_controller_fault_sweep.py`.
