# A stalled write opened the valve after the expiry

**Found by** an independent test of the core, which froze a controller's file system for 25 s. An open with an expiry of 5 s ran 20 s late.

**Cause.** The controller checked the deadline only before the write.

**Fix.** It checks again after the write. If the expiry has passed, or the transmission's deadline by 1 s, the valve stays as it is and the report says `expired`.

**Rejected.** A second check of the transmission's deadline alone would expire an open that arrives just before it, minutes before its expiry. So the open now carries both.

**Cost.** A stall of over 3.5 s can expire an open early. The controller's own inbox still shows the outcome that it had begun to write, and a
restart before the report is queued gives `applied` with `closed_by: restart`, as a power loss just after any such write does.

**Regression.** An independent test of the fix found that a failed write after such an open's report blocked every later open until a restart.
The open now counts as reported once its report is queued.

**Open.** A second test found that later opens still wait while a full outbox holds up that report, which 0.2.0 did not do, and
confirmed the wrong `applied` after a restart. Both need the outcome on the flash, for which there was no time. `UnreportedStallTest` has their
expected failures.

**Tests.** `OpenWhoseWriteStallsRunsOnlyWhileItIsValid` and `WriteErrorAfterAStalledOpenBlocksNoLaterOpen`.
