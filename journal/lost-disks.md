# Order across lost disks

## Problem

A controller has no clock and cannot detect that its disk was replaced or restored. Two failures
followed from that.

- Random seeds 10535 and 11410: a pump and a controller lose their disks, and the controller is later
  restored from a backup. Its acknowledged readings were refilled after newer ones.
- Readings queued on a replacement disk failed if it restarted before it first reached the pump.

## One ordered sequence cannot hold them all

In the first case the pump must deliver the new disk's readings, because the backup may never return.
Once it has, an older reading can only follow them or be dropped.

For the second, compare two histories, in which disk B has no radio contact before its last boot.

1. Disk A delivers *a*. An empty disk B queues *b* and restarts.
2. An empty disk B queues *b* and is copied. An empty disk A delivers *a*. The copy of B is restored.

At the last boot the pump's and the controller's disks are the same in both, but *b* follows *a* in one
and precedes it in the other. Delivering *b* as ordered is wrong in 2, and dropping it is a loss in 1.

## Options

| Option | Result |
| --- | --- |
| Refill everything, and fail queued readings of unknown order (44d2a60) | Of 804 dense fault scenarios, 17 violated `exactly_once` and 6 `no_loss`, even with exemptions for both cases. |
| Suppress the refill | `RandomFaultTest` fails, because acknowledged data is lost. |
| Always deliver as ordered | Not built: history 2 violates the order. |
| Take the time from neighbours | Not built. It needs stored link state, and still fails for an isolated controller. |
| **Store readings of unknown order under their own inbox kind** (chosen) | No violation of a message safety check in 9,000 dense scenarios, 500 more whose outboxes wrap, or 26,000 `RandomFaultTest` seeds. |

The dense scenarios had 2 to 12 nodes and a fault every 0.3 to 10 s: kills, pauses, partitions, full
disks, rotations, snapshots, and restarts from kept, old, empty and corrupt disks. Their generator was a
temporary script, and the two rows used different seeds. Four of the 9,000 reported `adoption_deadline`.
In the two that were read, no disk seemed to hold the order any longer.

Comparing logs does not suffice to keep the usual cases ordered: a pump that is restored to before a
controller's replacement sees a log without its last reading, as in the first case. So a settlement
records the pump's time of its boot's session, in a record of the same size.

A pump now reopens a closed stream from its end. Before, the readings stranded there failed or, if they
had been acknowledged, were silently not refilled.

`exactly_once` now compares sets, `no_loss` has no exemption for failed readings, and `send_order` has
none for ordered ones. It instead limits which readings may be unordered. `RandomFaultTest` no longer
discards the snapshot when it erases a disk.

## Other bugs

| Bug | Found by | Fix |
| --- | --- | --- |
| An outbox that filled during an outage evicted the last acknowledged reading. After a restart the log looked foreign, and up to 10 hours of readings failed with no disk fault at all. | Reading the code | The predecessor of a queued message is kept. |
| Commands queued on a replacement pump disk failed if it restarted before its first session and the controller had 8 stream marks. | Reading the code | The mark with the greatest stream id is never evicted, so a greater id is certainly new. |
| A refused reading reappeared after a later inbox write had succeeded. | `MatchesModelUnderFaults` with 1,500 cases | Every write first wipes failed appends to all message logs. |
| A client that lost the reply to a valve command had no safe retry on the socket, and got `outcome_unknown` from the station. | The promise check's seed 204 | The pump stores the request id in the command's transaction. |

`test_retry_after_a_lost_reply_finds_the_stored_command` shows the mechanism that seed 204 suggested: the
client never gets a reply, the pump is killed, and the valve opens after its restart. That run's record
lacks the request, so its cause remains an inference.
