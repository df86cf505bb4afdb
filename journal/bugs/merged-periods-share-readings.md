# Merged periods shared readings, or read all history

**Found by** an independent test.

**How it showed.** A copy that was received under an unset clock was in `--to T`, and its dated copy in `--from T`. One reading without a send time made a merge of 2 readings read 4 million.

**Cause.** The merge searched for other copies only by time, from the earliest send time on, which was 1970 if unknown.

**Fix.** It also searches by controller, if that has an undated reading, or if a database's coverage shows an unread copy. The search back ends after two log lengths.

**Cost.** One coverage query for each controller and database. For a copy of an unset clock, the later history of its controller is read.

**Test.** `test_copy_from_an_unset_clock_is_in_no_period_if_another_is_dated`, `test_copy_from_a_slow_clock_is_in_one_period`. No test of the project times the search.
