# A damaged page of a minor table stopped the pump

**Found by** an independent test of the operator's tools.

**How it showed.** With a damaged page of `heard_devices`, `borrowed_ids` or `inbox_pruning` the pump did not start, so no close was sent. With a
damaged index of `commands`, no reading was acknowledged any more.

**Cause.** The constructors read those tables without a handler, and one command's pending change was part of every commit.

**Fix.** The pump starts with the rows that it can read, and stops writing the table. `lockout` then fails, because its answer needs every heard device.
On a damaged database, a failed commit is repeated with only the controllers' rows.

**Cost.** Acknowledgements take up to a second longer while a change is stuck.

**Test.** `test_damaged_page_of_another_table_stops_no_reading`, `test_lockout_has_no_answer_without_the_heard_devices`.
