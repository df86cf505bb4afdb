# A reading that is in flight at a move reaches both pumps

**Open; no fix exists.** Found by checks of recorded histories. A pump stores a reading, its acknowledgement is lost, and the controller is moved.
The next pump gets the reading too, with the same id. At most one window of 32 is affected, and none of them had been acknowledged to its sender.

**Proof.** Take two histories in which the previous pump is unreachable from the move on, which is the usual reason for one. In the first it has stored the reading,
and in the second the reading was lost on the way. The controller and the next pump have the same state in both, so they act alike.

| If the controller | Then |
| --- | --- |
| Sends the reading to the next pump | The first history has a copy. |
| Drops it | The second history loses it. |
| Holds it and the later ones until the previous pump answers | The outbox fills and refuses readings, so the move achieves nothing. |
| Holds only this one | The later ones overtake it, and the log must evict it or stop after 10 hours. |

Only the first choice loses nothing. A short wait would avoid the copy if the previous pump answers, but consumers would still have to join by message id.

**Test.** `ReadingInFlightAtAMoveIsExpectedToReachBothPumps` expects the failure. `ReadingThatADeadPumpHasMissedReachesTheNextOneInOrder` is the second history.

**Since [range reconciliation](../range-reconciliation.md).** `ReadingWhoseReceiptIsLostAtAMoveReachesBothPumpsUnderOneId` asserts the copy, which a merged export drops.
