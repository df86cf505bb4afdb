# A successor that had once borrowed the controller raised no gap

**Found by** the stricter checks of `RandomHolderTest`, seed 26. A controller got an empty disk, and its pump was revoked before it heard that disk. The successor had borrowed the controller earlier.
39 readings were lost without a gap. So were those of a revoked controller.

**Cause.** A successor reported these cases only for a controller without a record. The new disk relied on that, and took the revoked pump for settled.

**Fix.** The controller's row says that it has been away since its last audit as this pump's own. If it returns from a revoked provisioned pump with a new disk, or is revoked, the pump stores
the same gap as without a record.

**Regression.** An independent test showed false gaps at a successor that lends its controllers. A move now counts only if the provisioned pump is unrevoked or not yet audited
(`LoanOfASuccessorLeavesNoGapForItsPredecessor`).

**Rejected.** Keeping the provisioned pump among a former borrower's other pumps would make every former borrower claim a loss for a revoked controller.

**Cost.** A byte in the row. The gap is also stored if an earlier successor has all the readings, which this pump cannot know.

**A similar case.** It was a wrong guess at [seed 24556](counted-gap-hides-uncounted-one.md), but real. A restored copy audited an emptied former borrower before the lender had named that pump to it. The borrower took it for a first loan, and stored no gap for
the original's later readings. It now stores one if the first query from a restored copy names messages that it has acknowledged.

**Test.** `EmptiedFormerBorrowerReportsARestoredCopyThatNoLenderHasInformed`, `FormerBorrowerThatSucceedsTheLenderReportsAnEmptyDisk`, `FormerBorrowerThatSucceedsTheLenderReportsARevokedController`.
