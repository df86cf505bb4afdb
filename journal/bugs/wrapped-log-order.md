# The order of a wrapped log was guessed

**Found by** an independent test of the pumps. After one past move, older readings from a controller's first disk
were stored as ordered behind newer ones. Without a move, a plain refill of 1,150 readings was stored as `unordered`.

**Cause.** Once its log had evicted the pump's last ordered reading, a controller could not tell whether that
reading came from the same disk. It assumed so if it had ever moved, and otherwise not.

**Fix.** Each empty disk draws a random id. The pump keeps the id and the boot time of its last ordered reading,
and the controller states an earliest send time. The stream is ordered if the id is the same and that time is no
earlier. The id alone is no proof, because a restored copy has it too.

**Cost.** 20 bytes in each request, and 5 more in an unordered one.

**The first fix needed a send time.** One of 2,700 random histories returned from a loan with a wrapped log whose boots
had stored no origin, and 695 readings were `unordered` without any lost disk. The controller then remembered
the streams around its changes of pump. An independent test of the fixes showed the same without a move, in a log that
began in a boot without a session, so it now remembers its last 8 streams. That costs two records for each stream.

**No fix exists** for a reading that returns behind a later one. The pump has acknowledged and published the later one, and a cursor never changes.
It could only have withheld that one until every earlier disk and pump had been ruled out, which no node can do: a backup may return at any time.
So the reading is either marked or discarded, and discarding would lose it.
`ReadingsBehindAMovedControllersRestoreAreExpectedToBeUnordered` expects that. Without a known send time, a reading is also
`unordered` if the pump's last one is more than 8 streams old, or at a former pump if the log has evicted it.

**Test.** `tests/pump/holder_test.cpp`: `WrappedLogThatIsOlderThanTheLastReadingIsUnordered`,
`RefillFromALogThatHasWrappedPastSeveralBootsIsOrdered`, `ReturnAfterAnAssignmentWithoutAClockOriginIsOrdered`,
`RefillFromALogThatBeginsInAnOfflineBootIsOrdered`.

**Since [range reconciliation](../range-reconciliation.md).** The pump alone decides the order, from the inventory; disk ids are gone. `ReadingsOfADiskThatReturnsAfterLaterOnesAreUnordered` asserts the case without a fix.

**Open for a while.** The controller remembered 8 series. After more restarts than that since a pump's last ordered reading, and once the log has evicted that reading, the readings of ended boots are
`unordered` although no controller disk is lost. That concerns a backlog at the return from a long loan, and the refill of an old backup. Version 0.3.0 then compared send times, which relies on the pump's clock.
A fix for loans would keep the last series of each pump; the record has no room for that.

**Resolved.** Each remembered series now has its end, and eviction skips those next to the end of a pump's last interval in the ledger. So a loan of any length keeps the lender's series, without a hook at the move.
The series also take the space that the origins leave, which is normally all of it: 30 in place of 8, for 208 bytes of RAM. `RandomReadingTest` has lost its exemption for wrapped logs.
A backup from before those 30 restarts is still refilled as `unordered`, and no bounded record can avoid that: only the random id of each boot tells an ancestor from a diverged copy.
