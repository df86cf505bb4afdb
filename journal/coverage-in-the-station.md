# Coverage, gaps and exports in the station

**Problem.** Gaps were counters that the pump appended to, so each wrong inference stayed for good, and an empty list read as "complete".
After an empty disk nothing told the operator that commands were gone, or that controllers had yet to report. The pump now stores
[ranges](../docs/station-database.md#ranges), and the station computes every answer from them. All times below are from a shared machine with a load average of 30 to 50.

## Alarms without a scan of history

A controller adds a range with each boot. `compute_coverage` needs all ranges of a controller, and the status is polled every few seconds.

| Option | Result |
| --- | --- |
| Compute coverage for each controller with a range of the last week | Not built: one restart a week makes that every controller, with its whole history |
| Store the alarm intervals at each commit | Not built: a refill changes ranges with each reading, so the radio thread would read a controller's history each time |
| A query that drops each recent range which continues another, then coverage for the rest | Chosen. Ten years of daily boots cost no more SQLite instructions than ten days. |

The query repeats one rule of `compute_coverage`, so a random test checks that it misses no alarm. Its first version could not fail, because each controller's first range made it a candidate; a mutation showed that.
Our first index was partial (`detected_at_ms > 0`).
SQLite then took that term as the lower bound and read all history: 25,840 instructions against 626. The test that counts instructions found it.

The two Prometheus counters cannot be queries, because they must not fall when a missing reading arrives after all. They add each commit's net change.

## Pruning

A stored range must outlive pruning, or the pump would ask for its readings again. Calling it `complete` would then be false. A column in `ranges` would be
overwritten when the pump merges rows, so `pruned_series` has the highest pruned sequence number of each series. A backfilled reading below that number may still exist, which is why
`pruned` means "some or all".

## Migration

Closed streams have ids but no times, and nothing says which of them pruning has reached. A scan of the inbox would tell both, but a year is 3.5 billion rows and the pump
serves nothing meanwhile. So the migration bisects each controller's rows by cursor, newest first, within 200,000 rows in total. With 3,333 controllers, 26,640 ranges
and 2 million readings, the first start took 1.2 s instead of 0.15 s, and 65% of the ranges got their first send time. The rest keep unknown times.

It reads the old tables before its transaction, and yields plain SQL. That keeps the deferral on a full disk as it was, and lets it skip a damaged inbox page.

We considered marking every number below a controller's position as accounted for. That would also hide a later, true loss of the readings that a borrower holds. It marks only what the old record had accounted for;
records of 0.1.0 and 0.2.0 have only the position. For those it did hide that loss, as the test with a loan of 0.2.0 showed. So an inventory that names another unrevoked pump now replaces the mark.

## The notice of a lost disk

An empty directory looks like a new pump, so the evidence is a controller that names a reading which this pump had acknowledged. A second such report is the same loss, unless
an earlier run has caught up with that controller and an hour has passed. No invariant depends on this guess: it only decides whether the notice starts again.

At first `refill_in_progress` was to include the controllers that have not reported. One dead controller would then have kept a countdown at zero for a week, so `disk_lost` names them instead.

The first notice said "Lost: none" once a controller with an emptied disk had reported, although its acknowledged readings were gone. An independent test found it. A report proves only what that log holds,
so the notice now says "known to be lost", and keeps a controller as unknown if its log continues nothing that the pump knows.

## Queries by time

Each query by time computed its cursor bounds from every minute of its range, because the clock may have stepped. An export of a year did that for each 1,000 rows:
72.9 s for a million readings, against 2.5 s without `--from`. HTTP paging did it for each page, and `prune` for each boot of the host.

Computing the bounds once would have fixed only the export. A query now reads the inbox directly, and seeks only when it has left its range. The seek alternates between the index by cursor and the index by time,
and so costs twice the shorter scan. The same export takes 1.5 s with `--from` and 1.6 s without.

## Merging directories

A merge of sorted streams does not work: a refill stores a reading hours after it was sent, so no directory is in time order, and two copies can have different send times. The ids go into a temporary
SQLite table, whose key removes the copies, and payloads are fetched by cursor afterwards. Two directories of 2 million readings, half of them shared, take 23 to 26 s and 80 MB.
One such directory alone takes 3 to 5 s and 14 MB.

Filtering each directory by time would export a refilled reading in two periods, once from each disk. So the merge also reads the earlier rows that can be copies, back to a day before the earliest send time.

## The error bound of a send time

It has a table of its own, so `inbox` keeps the eight columns that other programs rely on. That costs a page in each commit. An export of 2 million readings took 3.7 to 4.3 s of CPU with the join on an empty table,
and 3.1 to 4.4 s before.
