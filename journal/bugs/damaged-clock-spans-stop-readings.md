# A damaged page of `clock_spans` stopped all readings of a restored pump

**Found by** an independent test.

**How it showed.** On a pump that had ever recorded a disk loss, no reading was acknowledged after that page was zeroed.

**Cause.** `DiskLossLog` read the table in each transaction with a message, for the age of the loss. It also read it when it recorded a loss.

**Fix.** It reads the table before the transaction, and takes the loss as recent if it cannot. Catching the error inside would not do, because SQLite refuses further writes in a transaction that has met corruption.

**Cost.** One more query of a table of at most one row for each commit with messages.

**Test.** `BitFlipTest.DamagedClockSpansStopNoReadingAfterALoss`.
