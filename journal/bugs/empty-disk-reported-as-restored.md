# An empty disk was reported as restored

**Found by** an independent test.

**How it showed.** An emptied pump accepted a command and restarted before any controller reported. `/recovery` said `restored`, with the time of the second start.

**Cause.** Any command before the present start counted as a survivor.

**Fix.** A database that has learned of no message, and that the host does not know as replaced, is empty since its first clock span.

**Cost.** A rollback to an image from before the first reading is reported as empty since the first start of that image.

**Test.** `EmptyDatabaseThatRestartsBeforeItsFirstContactIsEmpty`.
