# `closes_us` was too early

**Found by** `ValveFaultTest`, in 2 of about 5,000 fresh seeds: 7120531 and 7130167.

**Symptom.** A pump showed `open` with a `closes_us` that was 7 s or 71 s before the end of the controller's opening.

**Cause.** In both seeds the pump's disk was full during a loan, so its doubt about the valve was not stored. The borrower opened the valve again, the loan ended, and the pump restarted.
It took the boot for the only cause of doubt, which [kept a confirmed opening](pump-image-drops-close.md) with its old end.

**Fix.** No boot can know what its disk lacks. Any doubt now makes the position `unknown` and `closes_us` null, until the controller has stated its position. `overdue` is kept.
An overdue opening and a revoked controller had also kept the old end while in doubt.

**Cost.** After a start of the pump, a running opening is `unknown` for about 15 s, as a closed valve already was.

**Tests.** `EndOfAnOpeningIsUnknownAfterAnAssignmentThatAFullDiskHasNotRecorded`. `ValveFaultTest` now checks `closes_us` also beside `unknown`, at each pump that has the last order.
