# A controller that was never moved cancelled a valid open

**Found by** an independent test of the valve fixes; a regression of [the order of commands](borrowers-open-after-lenders-close.md). After 10 tables that moved only another pump's controller,
the pump restarted and accepted an open while the controller was off. The open was `cancelled`.

**Cause.** A controller cancels an open from before its boot if it may ever have been moved and the pump had no proof that it had left each other pump. Once the table's history no longer reaches
the first table, any controller may have been moved. The pump took each doubt about the position for a missing proof, also the one that every start raises.

**Fix.** A doubt that only a start has caused no longer counts: the controller has stated its position to this disk, and no table since has moved it. A pump that is rolled back to an image is then like
a lender that is cut off, and withdraws its opens when it gets the tables that it lacks.

**A hole in the first design.** Tables are in the flash and doubts in the database, so a crash before the commit can lose the doubt of a loan. At its start the pump now checks the history since the
database's table. If that cannot rule a move out, the doubt counts.

**Second fix.** The open was still `cancelled` at a pump that had never heard the controller, or not since a restore. The usual case is a new controller whose open is queued before it is switched on.
The pump now stores each id that any table or history has listed, and the version up to which that list is complete. It claims no doubt if the controller's identity names this pump, and the list has neither of the two.
That is decided at the transmission, because only then does the pump know the identity's pump.

**A twin.** The database had a table version only once a message had been queued. Without one, a restart under a state that no controller had confirmed yet counted each loan in the history again.
The version is now stored with each table. On a disk that is too full for readings it waits for the records that have the doubts.

**Cost.** `station.db` has version 5, with 3 bytes for each id that was ever moved, and one commit for each table.

**Open, with no fix.** The open is `cancelled` if the pump has missed tables that no history covers: its disk is empty, old or from an earlier release, or it was cut off for more than 8 tables. Take a controller that such a table has lent to
a cut-off borrower. The lender accepts an open, the borrower applies a later close, and the controller loses its disk and reaches the lender. Both disks and the table equal those of a farm in which the table
lent another controller. An order has no room for every id that was ever moved. The answer is true, the valve stays closed, and a new open runs.

**Tests.** `TruncatedHistoryTest`, and `MoveHistoryTest` with the expected failure `KnownIssueOpenIsCancelledIfThePumpHasMissedTooManyTables`.

**Resolved** ([compare-and-set](../valve-compare-and-set.md)). The barrier no longer depends on any table: each open from before a controller's boot is `cancelled`, as a documented rule. Test: `OpenFromBeforeTheControllersBootIsCancelled`.
