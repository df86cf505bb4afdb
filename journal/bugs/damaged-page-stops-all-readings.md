# One damaged page stopped the readings of all controllers

**Found by** an independent test.

**How it showed.** Once one controller needed a zeroed leaf of `inbox_by_source`, no reading or valve outcome of any controller was acknowledged.

**Cause.** The failing rows stayed in the batch, and the fallback for a full disk held back every source with a reading.

**Fix.** `GroupCommit` divides its writes into groups, bisects a commit that fails on damage, and holds only the failing groups. A held controller uses none of the capacity for staged messages.

**Cost.** While a group is held, one failed transaction a second.

**Test.** `test_damaged_index_page_holds_one_controller`.
