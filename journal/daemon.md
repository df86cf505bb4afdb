# The daemon, its socket and the pump's database

Figures come from single runs on a shared 32-core virtual machine that was also compiling.

## Keeping a controller under 10 MiB

Shared libraries dominate the resident size. Preloading SQLite, cpp-httplib and libmosquitto into an
otherwise idle process took it from 3.2 to 8.2 MiB, which would have put a controller over the limit.

| Option | Result |
| --- | --- |
| `fieldmeshd` executes a second program for pumps (commit "Add fieldmeshd") | 7.6 MiB |
| Reading the flash image directly into its buffer, not through a growing string | 6.6 MiB |
| SQLite loaded but unused | 0.25 MiB more |

Once HTTP and MQTT became a separate program, the second executable saved only that 0.25 MiB, so it
was removed. A black-box test checks the limit.

## Resuming a client after a restart

An event journal on disk was rejected without being built: a crash between a durable adoption and
its journal entry would still lose the event. The daemon instead restates its durable state at each
start and keeps the current boot's events in a compacting log in memory.

A bare inbox cursor is unsafe after a restore, because the restored node gives the same cursors to
other messages and a reader skips them. An id for the directory detects a replacement but not a
restore. `node.json` therefore lists each boot with its first cursor, from which the daemon computes
the last cursor that the reader's history and its own share.

## Indexing a day of readings

A pump commits a few readings at a time, so every index costs at least one more page in each commit.
The index by source is unavoidable. For time there is one row a minute instead of a full index. The
alternatives were not measured: a binary search on receive times gives wrong answers after the clock
steps back, and forcing times to rise keeps one wrong future time forever. With 9.6 million rows
the slowest query, one controller's whole day, took 17 ms from a warm cache.

Pruning 1,000 rows took 47 ms, so a day takes minutes and must run in steps. The likely cost is that
consecutive rows are on different pages of the source index. One table a day would make it a `DROP
TABLE`, at the price of queries that span tables; that was not tried.

## What a real full disk showed

Tests with `max_page_count` and `RLIMIT_FSIZE` passed, and we guessed that they covered a full disk.
Filling a 48 MiB tmpfs found two bugs.

- After a clean stop, the pump could not start: SQLite had deleted its `-shm` file and could not
  recreate it. Worse, the error suggested moving the healthy database aside. The file now persists,
  and only corruption gets that advice.
- The 32 MiB reserve was meant to let valve commands through, but a new command was committed in one
  batch with the refused readings, so it failed with them. It now falls back to its own commit.
