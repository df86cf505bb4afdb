# A backup's `station.db` was mixed with the crashed database's log

**Found by** an independent test of the operator's tools.

**How it showed.** After a crash, the operator copied a backup's `station.db` over the directory. The pump acknowledged readings into a malformed
database, or refused the intact backup as truncated.

**Cause.** SQLite applies any `-wal` file that it finds.

**First fix.** A backup's header is not in WAL mode, so the daemon renamed any log beside such a file. That [lost readings](own-log-taken-for-foreign.md),
and it now needs proof from the log's contents.

**A plain copy** of `station.db` is in WAL mode, and nothing in SQLite's format ties a log to its file. Reading the code had suggested that it was mixed
with a newer log too, and a test confirmed it. The first transaction of each log now increments a generation in the schema cookie, which is in the file's header. A log must have
the file's generation or the next, or the daemon and `fieldmesh-station` refuse the pair and change nothing. A new file or a backup starts at a random generation.

**Rejected.** A row with the generation: it cannot be found through the schema of a mixed database. Renaming the log here too: one wrong verdict would lose readings.

**Limits.** The logs of earlier versions all have generation 0, and a copy that was torn by a checkpoint has the generation of the complete one.

**Open.** Two histories that start from one plain copy count through the same generations, so the file of one is mixed with the log of the other if they are within one
generation. A random step cannot be verified in the cookie's 23 bits without missing ordinary copies, and a new random value at each start needs a write outside the log, which a failing
disk refuses (the expected failure `test_log_of_a_diverged_copy_is_refused`).

The daemon can now [write the header itself](second-restore-refuses-to-start.md), and doing so at each start was considered again, by reading only. It is possible only beside an empty log, so two histories from a copy
of a running or crashed pump would stay in step. After a failed sync the disk may hold either generation, so each start would have to fail, or risk the refusal of its own log.

**Cost.** One more page for each log, and each connection reads the schema again.

**Tests.** `test_backup_beside_the_log_of_a_crashed_pump_loses_nothing` and `test_plain_copy_beside_a_newer_file_is_refused`.

**Resolved.** [`restore`](../restore-command.md) replaces the file and its log together. For files that are copied by hand, each generation is now a random successor of the last, which the same entry explains. `test_log_of_a_diverged_copy_is_refused` passes.
