# A pump showed an open valve as `closed` after a loan

**Found by** the seeded valve fault test; the first case also by an independent test of the core.

**How it showed.** The borrower opened the valve, and the controller had not yet learned of the return. The lender had started with an
empty disk during the loan, or its disk was full.

**Cause.** The controller's audit of its former pump created a record without the doubt that a move sets. On a full disk the
doubt existed only in RAM, and the position was read from the store.

**Fix.** A new record is in doubt until the controller takes commands from this pump. The daemon also uses the doubt in RAM, the station
doubts a record that is behind while the store fails, and a start doubts each record that is behind an assignment table.

**Cost.** After a start, a valve is `unknown` until the next contact if its controller had not confirmed the last order.

**Tests.** `InventoryOfAnEmptyHomePumpDoesNotProveAClosedValve` and `ValveIsUnknownAfterAnAssignmentThatAFullDiskHasNotRecorded`.
