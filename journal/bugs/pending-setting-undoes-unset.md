# A pending setting undoes a later unset

**Found by** the author of [an earlier fix](commands-report-false-success.md), as its cost.

**How it showed.** A value was pending at one pump when the controller moved. The other pump unset that name, and six further names evicted the tombstone. After the move back the older value returned, as `applied`.

**Cause.** The floor does not say which names it covers, and was taken to cover no pending value.

**Fix.** A copy ends with a Bloom filter of its evicted names. A pending value below the floor is dropped if the filter has its name, and the state is `refused`.
Dropping each such value needs no format, but loses a change to unrelated evictions, which was the earlier bug.

**Cost.** A full segment has 4 bytes left, so the filter has 32 bits and 2 for each name. By calculation, it errs for 1% of names after 2 evictions and for 16% after 8. It is never cleared, and `refused` then tells the operator to repeat the change.
A copy without an eviction keeps its bytes. 0.4.0 reads one with a filter as damaged, and gets it again from the other end. Its own evictions are in no filter.

**Test.** `SettingsTest.PendingValueDoesNotReturnAfterAnotherPumpHasUnsetAndEvictedIt`, `SettingsFormatTest`
