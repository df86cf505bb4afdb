# A new borrower's message failed after 8 moves

**Found by** an independent test of the core. A controller had had four loans to one pump. A third pump accepted a message for it and restarted, and the message failed unsent.

**Cause.** The controller accepts a stream of an earlier boot from a pump that it has never had. Its history of 8 intervals was full, even with only two pumps, so it could not rule the third one out.

**Fix.** A full history evicts an interval whose pump has a later one. It lacks a pump only once it names 8 different ones.

The same test suspected, by reading, that a power loss between the record of a move and the new pump's first stream fails the message too. It did, because the next boot saw no move.
The controller now takes a move for unfinished while the previous pump's stream is open.

**Limit.** With more than 8 pumps, such a message still fails, and says so. An earlier version may have evicted a pump that the controller now takes for a new one. That pump has failed its
messages at the move, and fails those of an older backup.

**Test.** `NewTemporaryPumpDeliversAMessageOfAnEarlierBootAfterManyAssignments`, `EvictsAPumpOnlyIfEachIntervalHasAnother`, `PowerLossAtAMoveTest`.
