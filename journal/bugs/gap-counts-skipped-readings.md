# An intact pump counted readings that a borrower had

**Found by** `RandomHolderTest`, seed 6911. A restored controller had queued readings that its original had delivered to a borrower. It offered them to its pump,
whose stream had skipped them, and lost its disk meanwhile. The pump counted the rest as lost.

**Cause.** The pump took every range that it had not acknowledged itself for a revoked pump's, and expected it.

**Fix.** It expects such a range only if the query says that a holder is revoked or unknown.

**The test's checks** had been loose. They now run in both campaigns, and ask of each pump whether it can have lost anything. The sum of all gaps has an upper bound.
A gap without a count excuses only readings of earlier disks that its pump, or a revoked one, has stored. Each remaining exemption names its known issue.

**Test.** `SkippedReadingsThatAnotherPumpHasAreNotPromised`.
