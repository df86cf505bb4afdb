# A stalled write opened the valve after the expiry

**Found by** an independent test of the core, which froze a controller's file system for 25 s. An open with an expiry of 5 s ran 20 s late.

**Cause.** The controller checked the deadline only before the write.

**Fix.** It checks again after the write. If the expiry has passed, or the transmission's deadline by 1 s, the valve stays as it is and the report says `expired`.

**Rejected.** A second check of the transmission's deadline alone would expire an open that arrives just before it, minutes before its expiry. So the open now carries both.

**Cost.** A stall of over 3.5 s can expire an open early.

**Regression.** An independent test of the fix found that a failed write after such an open's report blocked every later open until a restart.
The open now counts as reported once its report is queued.

**Second regression.** Another test found that later opens still waited while a full outbox held up that report, which 0.2.0 did not do, and that a restart
reported the open as `applied`. The true outcome was only in RAM.

**Second fix.** `ValveLedger` stores the corrected outcome, and the controller's own inbox shows it too. A restart can still come before that write. So a boot
reports the inbox's last open as `unknown` unless its report, a later valve command or the ledger proves that it ran. That costs `unknown` for a power loss in
the milliseconds after the valve has moved, and one more write for an open behind a full outbox. An open waits only while 8 corrections are unreported.

**A twin.** The new test of eviction found that any command which the inbox evicts behind a full outbox stayed `stored` until the next session. The pump now
asks for a statement if a report is 30 s late, which makes the command `unknown`.

**Tests.** `OpenWhoseWriteStallsRunsOnlyWhileItIsValid`, `WriteErrorAfterAStalledOpenBlocksNoLaterOpen`, `UnreportedStallTest` and
`PowerLossAroundAStalledOpenNeverReportsItAsApplied`. `PowerLossAtEveryWriteOpensAtMostOnceAndReportsTheEnd` had accepted `applied` for a valve that never
moved. It now rejects that, and accepts `unknown`.
