# A reader from a lost disk passed pruned messages unnoticed

**Found by** an independent test.

**How it showed.** `fieldmesh inbox --after --boot` skipped 20 pruned messages of the new disk without a warning.

**Cause.** The stream compared cursors of the new history with the cursor of the old one, and the command took a cursor that translates to 0 for a new reader.

**Fix.** A resumed stream fails at any skipped message. The command fails with `--boot`, and warns without it.

**Cost.** None.

**Test.** `test_reader_from_a_lost_disk_learns_of_pruned_messages`.
