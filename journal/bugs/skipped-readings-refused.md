# A pump refused readings from before a skip

**Found by** the work on lost disks, and documented as a limit. A pump that had been refilled from the middle of a
stream refused that stream's earlier readings from a controller's backup. The queued ones failed, although the
pump might have had them.

**Cause.** A stream's state was its begin and its end, and the controller failed every message before the begin.

**Fix.** The controller asks the pump about each such message, and backfills it if the pump lacks it. It ends as
`acknowledged` or `unordered`.

**Cost.** A round trip or two for each, during which later readings wait.

**Test.** `tests/pump/holder_test.cpp`: `PumpRefilledFromMidStreamTakesEarlierReadingsFromABackup`,
`RestoredQueuedReadingThatPrecedesALoanIsAcknowledged`. A test that expected the failure was replaced by
`SkippedCorruptReadingIsStoredAsUnorderedAfterARestore` in `disk_fault_test.cpp`.
