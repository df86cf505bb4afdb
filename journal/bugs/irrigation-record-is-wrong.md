# The irrigation record has wrong minutes, rows and requesters

**Open.** No fix has been tried. The causes are from reading.

**Found by** an independent test.

**How it shows.**
- A clock step of 15 minutes during an opening of 30 s gives 15.50 minutes with `exact` 1. A step back gives 0, and so does a full outbox.
- A directory that is merged with its backup lists 120 minutes for an open that expired or was cancelled.
- The request id `program/orchard/1` is exported as `program orchard`. A named token's cancel is exported as `operator`.
- A controller's rollback changes `closed_by` to `restart`. After a step forward, `closes_us` precedes the real end.
- `GET /api/v1/irrigation` is in order of acceptance. 200 waterings take 4 to 9 s in two years of history.

**Cause.** `irrigation_log.cpp` takes a report's send time for the time of its event, subtracts times across clock steps, and searches for the next report
without an upper bound. The merge sees only the rows that exist. The requester is parsed from the request id. `valve_status.cpp` accepts any end of an applied open.

**Fix to try.** Mark a row inexact across a step or a late report, and bound the search. Drop an open that any directory proves not to have run.
Store the requester apart from the id. Ignore the end of an opening that a later applied command has ended.

**Test.** Expected failures for the clock step, the merge and the request id, in `test_known_issues_irrigation.py`.
