# A restored controller's lost readings had no gap

**Found by** an independent test of the core, after [gaps were counted](lost-readings-without-gap.md). A controller was
restored from a copy, and later its pump from a backup. 347 readings were lost, and the gaps counted none.

**Cause.** A copy has the disk id of its original and reuses its sequence numbers, which the pump took as stored.

**Fix.** The pump keeps an account for each copy id. The controller stores where its copy began, and a new account
starts with the numbers before that.

**Failed attempts.** Forgetting the numbers from the boot's first one on would raise a false gap when the original
disk returns, and miss the loss if the copy has restarted. With separate accounts, a query for the copy's oldest stream
still credited all that the original had sent in that stream; that range now ends where the copy begins.

**Cost.** 4 bytes in each request, and two records at each restore.

**Test.** `tests/pump/holder_test.cpp`: `GapCountsTheSequenceNumbersThatARestoredControllerReuses`,
`OriginalDiskThatReturnsAfterItsCopyRaisesNoGap`. An independent test of the fixes met the same cause in a copy that
restarted before its first session: `GapIsCountedIfTheRestoredControllerRestartsBeforeItsFirstSession`.
