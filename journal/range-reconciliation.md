# One inventory replaces refill, backfill, audits and inferred losses

**The problem.** Version 0.3.0 had three ways to deliver a reading: the open stream, a refill that moved it back, and a backfill of one message per
round trip beside it. To say what was lost, it added disk ids, copy ids, branches, orphan ranges and a table of 17 kinds of uncounted gap. Its list of known issues
had 15 rows about readings, and most came from the fix of another. Each heuristic answered a question that no node can answer, such as whether a disk was rolled back, so each
had a false positive and a false negative.

**The decision.** The controller lists its log, and the pump requests what it lacks and reports only what it can prove
([rules](../docs/transport.md#readings)). The change deleted 4,800 lines of source and added 2,450, and replaced 3,160 lines of case tests by 970.

## Options

| Question | Tried or considered | Chosen, and why |
| --- | --- | --- |
| Where the pump keeps an inventory | In RAM, assembled from pages, and requested again after each start of the pump: 3,333 exchanges per restart, at 20 a second | Nowhere. Each page updates the ranges of its own sequence numbers, and the scan position commits with them. Every image of the disk is then consistent, so a restart needs no exchange. The cost: in a log of more than one page, later ranges are `unverified` instead of `pending` until the scan reaches them. |
| What a request acknowledges | Every queued message that the inventory listed before it | Only the range that it names. The controller then checks each id, and learns whether it was stored in order. |
| Where a session's first page begins | At 0. A log with one message for each of 1,000 boots takes hundreds of pages, and 2,000 rapid restarts never caught up. | At the pump's last ordered message, if the pump lacks nothing in the log before it. The first version refused that while any range was pending, and failed the same test. |
| The growing range | A row update with each reading, which dirties one more database page per controller and commit | Its end is in the controller's record, which is written anyway. |
| A stream after a pause of 4,096 s | A row and an inventory range for each: 43,800 rows in ten years at one reading every 2 hours. Or no new stream, which would let a rolled-back pump expand a send time across the pause. | A series: the stream id is incremented, and the whole series is one range. |
| A stream after a failed write | Increment it too | A new series. The failed write may be on a backup under the same number, so the two streams would look continuous without being so (R1). |
| Numbers of evicted messages | Compute them at each query from the latest inventory | Store them once, for numbers that no range has. Otherwise a new disk that reuses the numbers would clear the alarm. |
| A corrupt ledger | Mark the later holders unknown, which copies the log to the owner | Add the moves from the pump history. |

## What went wrong

- **New readings waited for a revoked borrower's.** One position serves one range at a time, and the old backfill ran beside the stream. The pump now defers an unordered range after
  10 s if a reading is queued. With a round trip of 2 s and one reading a second, the queue stays under 40 where the transfer of 1,000 had let it pass that.
- **Two pumps each showed a lost reading as `elsewhere`,** at the other one (the 35th seed). It was listed for the next pump while it was queued, and became corrupt under the former one's
  name. A pump that is named for an unlisted number, and has no message with it, now overrides its hint.
- **The same happened in 3 of the first 5,600 fresh seeds,** with three or more pumps. A former pump had been told that a queued message would go to the owner, which was a prediction. It is now told that the holder is
  unknown, and a corrupt message that was in flight to a former pump starts another secondary session.
- **The record of the last 8 series was deleted at first.** A pump with a backup older than the log then stored 1,200 readings as `unordered` if the controller had restarted once, a bug that 0.3.0 had fixed.
  The record is a proof of what this log has held, not an inference, so it is back. So is the ledger's spill into the outbox, without which 60 loans within one log copied readings.
- **An empty open range moved the order's proof one number too far,** so two readings were `unordered` without cause. `RandomFaultTest` found that.
- **A corrupt first reading of a new disk looked like a log of 0.2.0,** whose holder is unknown. The first boot now saves an empty ledger.

## Mutations

Each mutation of the product ran against `RandomReadingTest` from seed 0, which stops at the first failure.

| Mutation | Fails | Seed |
| --- | --- | --- |
| Coverage joins two boots whose numbers continue | R1 | 0 |
| A revoked controller's discarded messages stay in their range | R1 | 19 |
| Evicted numbers stay missing when a log lists them again | R2 | 15 |
| Evicted numbers count although a range has them | R2 | 1 |
| The pump answers before its commit | R3 | 3 |
| Order by sequence number alone | R3: acknowledged as ordered, stored as unordered | 4 |
| An earlier boot is ordered without proof | R4 | 5 |
| A request runs on over a stored range | R4 | 35 |
| A stored prefix acknowledges its whole range | R5 | 0 |
| The pump accepts a page beyond its position | R5 | 19 |
| No new scan after a holder's revocation | R5 | 27 |
| A deferred range is forgotten | R5 | 126 |
| No secondary session after a former pump's boot | R5 | 21 |
| A session resumes although the pump lacks an earlier message | Not in 1,000 seeds; `CorruptReadingIsMissingUntilAnIntactBackupReturns` | |

The first version of the test missed the page beyond the position in 1,000 seeds, and needed 989 for the revocation, because a later session repaired both. So it now restores
an image from within a session, and ends some seeds with one last fault in a quiet mesh. The seeds above are from before the last changes of the product, which shift them.

After the last change, 10,000 fresh seeds passed (200,000 to 209,999), and 1,000 of each of the two campaigns with fewer faults and stricter checks.

## Cost

Paired runs against the commit before both redesigns, under the same radio model, with one seed each:

| | Before | After |
| --- | --- | --- |
| `standin_1000`: latency p50, p99 | 0.230 s, 0.573 s | 0.229 s, 0.655 s |
| `standin_1000`: current p50, p99 | 0.187 mA, 0.373 mA | 0.188 mA, 0.370 mA |
| `pump_replaced`: latency p99, maximum | 86.2 s, 102.6 s | 91.6 s, 121.3 s |
| `pump_replaced`: frames | 26.1 million | 25.5 million |

A steady reading has the same segment and receipt as before. A successor needs one more round trip, because settled and queued messages are two ranges.

Two things that 0.3.0 did are gone. It counted the readings of a controller's earlier disks when the pump lost them; they are now `unverified`. It stamped settlements with the pump's time, so the earlier boots of a replacement disk stayed ordered at a pump
whose backup precedes that disk; send times did the same [after more than 8 restarts](bugs/wrapped-log-order.md).

## A discarded second copy hid the first

Seed 71009129 of `InvariantsHoldUnderEveryFaultWithFailover` broke R1 and R2. A standby that becomes the owner fetches its readings again. When the controller was revoked before that commit,
the pump discarded the new copies and called them `missing`, although its disk had the first ones. The receiver now remembers which standby ranges it has fetched again in this boot, and restores them.
