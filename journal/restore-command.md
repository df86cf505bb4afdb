# A command for restores

**Problem.** The manual told the operator to move the data directory aside and copy the backup into its place. People also copy single files, or use `rsync`. Three known
issues came from that: a copy that was not recognised, a database beside the log of another, and a start that a reader of the old file prevented.

| Option | Result |
| --- | --- |
| Replace the files in place, under a marker that the daemon honours | Rejected. It works on a mount point, but each program would have to know the half-finished state. |
| Move the directory aside, then rename the new one | Rejected. A kill between the two leaves no directory, and the daemon would start empty. |
| Exchange the two with `RENAME_EXCHANGE` | Chosen. A mount point is refused. |

The first draft exchanged the staging directory and then renamed it. A kill in between would have left the previous data under the name that the next run deletes. So the finished copy
gets the name of the replaced directory first. A kill then leaves at worst an unused copy under that name.

The copy is made by the code of `backup`, so a plain copy's log is applied and checked, and the result has no epoch key and no token. If the previous directory has reached a higher epoch, its
orders are kept: the usual reason for a restore is a damaged database, and that is no reason to forget a revocation.

A pump that started with orders but no key announced the provisioned key of epoch 0, which a subscriber saw as a step back. After a restore, the daemon now omits that event. Omitting it in the core was tried first, and failed
`NodeThatRestartsBeforeItsFirstKeyReportsEpochZero`: after a crash between a node's first order and its key, epoch 0 is its last key, and the checker needs it.

**Files that are copied by hand.** Two histories from one copy counted through the same log generations. A random generation cannot be verified, but a random choice among 2,048 values that a hash of
the previous one determines can. Two histories then agree once in 2,048 times, and an unrelated log passes once in 4,096, where a counter always caught an old copy of the same history.
Each start also empties the log, because two copies of a running pump would otherwise continue the same generation.

**Tests.** `tests/blackbox/station/test_restore_command.py` kills the command at each `fsync` and each rename. `test_log_of_a_diverged_copy_is_refused`.
