# Readers took a damaged inbox for data

**Found by** an independent test.

**How it showed.** After one flipped bit of a child pointer, `fieldmesh inbox` never ended, and an export repeated and omitted readings with exit code 0.

**Cause.** Nothing checked the order or the contents of the rows.

**Fix.** Messages have [checksums and links](../row-checksums.md). As a twin, a flipped bit of the last pruned cursor made `prune` and `backup` drop readings; both now compare it with the first message.

**Cost.** See the design record.

**Test.** `BitFlipTest`, `test_readers_of_a_damaged_inbox_fail`, `test_damaged_pruning_position_deletes_no_reading`.
