# A controller that was never moved cancelled a valid open

**Found by** an independent test of the valve fixes; a regression of [the order of commands](borrowers-open-after-lenders-close.md). After 10 tables that moved only another pump's controller,
the pump restarted and accepted an open while the controller was off. The open was `cancelled`.

**Cause.** A controller cancels an open from before its boot if it may ever have been moved and the pump had no proof that it had left each other pump. Once the table's history no longer reaches
the first table, any controller may have been moved. The pump took each doubt about the position for a missing proof, also the one that every start raises.

**Fix.** A doubt that only a start has caused no longer counts: the controller has stated its position to this disk, and no table since has moved it. A pump that is rolled back to an image is then like
a lender that is cut off, and withdraws its opens when it gets the tables that it lacks.

**A hole in the first design.** Tables are in the flash and doubts in the database, so a crash before the commit can lose the doubt of a loan. At its start the pump now checks the history since the
database's table. If that cannot rule a move out, the doubt counts.

**Open.** An open is still `cancelled` if it is accepted before the controller's boot by a pump that has never heard the controller, or has not heard it since a restore. The usual case is a new controller whose
open is queued before it is switched on. Take a controller that a forgotten table has lent to a cut-off borrower. The lender accepts an open, the borrower applies a later close, and the controller loses its disk
and reaches the lender. Its disk and the table equal those of a new controller, and the lender has no record of either. Only a list of every id that any table has moved could tell them apart. The table has no room for one.
A pump could store one, which is a new stored format and was not built; it would not help a pump that has missed a table, lost its disk, or lent all its controllers once. The answer is true, the valve stays closed, and a new open runs.

**Tests.** `TruncatedHistoryTest` in `tests/transport/valve_safety_test.cpp`, with the expected failure `KnownIssueOpenForANewControllerIsCancelled`.
