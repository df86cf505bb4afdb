# Checksums of rows in `station.db`

**Problem.** SQLite notices damage to a page's structure, and only some of it. An independent test showed that one flipped bit took a pump's key, made
`fieldmesh inbox` endless, and made an export omit 17 of 120 readings with exit code 0.

| Option | Result |
| --- | --- |
| A checksum in each page's reserved bytes, as SQLite's `cksumvfs` | It detects everything, but needs a `VACUUM`: a rewrite of 2.4 GB for each day of history, with as much free space. Any other SQLite program would invalidate the pages that it writes. Not built. |
| Page checksums in a second file | No rewrite, but two files must stay consistent across crashes, copies and replacements by hand. Not built. |
| Only check that cursors ascend (the finder's proposal) | It ends the loop, but misses a changed payload, a row that vanishes with its cell, and everything in the index. |
| A checksum column in each table | Existing scripts insert into `inbox`, `commands` and `controllers` by position. Used only for `ranges`, `cursor_ranges` and `settings`. |
| A new table of message checksums | One more page in each commit of about five. |
| **The checksum in the table that already had a row for each message** | No further page. Chosen; `send_time_errors` became `inbox_details`. |

A checksum cannot show that a row is absent. Cursors are dense, so a scan of all messages checks that each follows the last, and `inbox_details` gives the end.
For a scan of one source, each message stores the distance to its source's previous one, and the controller's record the last cursor.
A search by time compares the answer of `inbox_minutes` with a bisection of the inbox itself.

**Wrong guesses.** The test that flips every 61st bit found that a damaged cell pointer gives a row of NULLs, whose NULL checksum passed as "written by an older version".
A lowered cell count removes the last cursor range without a trace, so each connection runs SQLite's own check on that small table once.
A flipped id in `controllers` also misdirects the search for its neighbours on the page; they are then held too.

**Containment.** The store could have named the failing controller, but a failure of a shared page would then cost one attempt for each of 3,333.
`GroupCommit` bisects instead, remembers the failing groups, leaves them out of later commits, and tries one each second.
Records behind a damaged page of `controllers` are found from the table's other end, and by the sources in `ranges`.
A damaged record is never replaced: its successor would lack the end of the open range, and the controller would send stored readings again.

**Not covered.** Rows of earlier releases, until they are written again; the migration reads no message. A vanished row of `ranges` or `commands`.
The tables that only inform the operator, and `heard_devices`, `borrowed_ids`, `clock_runs` and `pruned_sources`.

**Cost.**

`station_benchmark` with 960,000 readings, on one core of a busy machine; the range of 3 or 4 runs.

| | 0.4.0 | With checksums |
| --- | --- | --- |
| Bytes a reading | 254 | 271 |
| Fill, in batches of 6,400 | 16.5 to 17.1 s | 18.4 to 22.1 s |
| 2,000 single commits | 1.4 to 4.3 s | 0.9 to 1.7 s |
| A page of 1,000 readings | 1.0 to 1.1 ms | 1.9 to 2.0 ms |
| A page by time | 1.7 to 2.0 ms | 3.1 to 3.3 ms |
| All readings | 0.52 to 0.58 s | 0.90 to 1.27 s |

A backup makes one such scan more.
