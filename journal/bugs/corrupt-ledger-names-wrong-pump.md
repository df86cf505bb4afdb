# Two corrupt ledger copies give a borrower's readings to its lender

**Found by** seed 4060 of `GapsAreNeitherTooLargeNorMissingWithFlashFaults`, on a development build. A pump counted 2 lost readings, of which one was its borrower's.
The seed draws another history now, and passes.

**Wrong guess.** It seemed that only the gap was on the wrong pump. A directed test showed more: after a loan of 1,500 readings, the lender got copies of 1,251 with the same ids,
and counted the 249 evicted ones as lost, although the intact borrower had them all. When the borrower then lost its disk, it got no refill and no gap of its own.
Each reading was still on the lender or in its gap.

**Cause.** The controller writes each version of its [holder ledger](../../docs/transport.md#holders) twice. If both records of the newest version are corrupt at a boot,
`InboxLog::read_ledger_record()` returns the previous version, and nothing shows that it is outdated. Its last range is open, so it gives the former pump every reading since the move.
One corrupt record does no harm.

**Still open.** There was no time for an attempt. The pump history still names the move, so the boot could compare it with the ledger and mark the holders as unknown from there on.
A stored version number would also reveal a lost change that was no move.

**Test.** `KnownIssueTwoCorruptLedgerCopiesGiveALoansReadingsToTheLender` expects the failure. `OneCorruptLedgerCopyKeepsTheHolders` is its control.

**Resolved** by [range reconciliation](../range-reconciliation.md). The boot adds the pump history's later moves to the ledger, which gives the right holders where marking them unknown would have copied the log. See `CorruptLedgerIsRepairedFromThePumpHistory`.
