# A truncated database started, and a backup verified a damaged index

**Found by** independent tests of disk faults and of the operator's tools.

**How it showed.** With 100 bytes cut off `station.db`, the daemon started and returned a reading whose end was zeros. With one
flipped bit in an index, `backup` printed "Created and verified", and the restored pump ran a retried request again.

**Cause.** SQLite pads a partial page with zeros, and takes the page count from the log if there is one. The backup assumed that its copy
had built its own indexes, but `INSERT ... SELECT *` into an empty table copies them as they are.

**Fix.** The daemon and `backup` require every page to be in the file or in the log. Comparing the file's size with its header would
not do: an interrupted checkpoint also leaves the file short. `backup` compares the indexes of every table but the inbox with their rows.

**Cost.** After a crash, a start reads the header of each frame of the log.

**Tests.** `test_damaged_database.py`.
