# A pump never got back the readings of a controller that had left it

**Found by** the project's own promise check, which lost 5 to 20 readings in 3 of 8 runs after a loan, and by an
independent check of recorded histories, which showed the same after a plain move. The pump lost its disk, the
controller still held the readings, and neither a refill nor a gap followed. The docs gave a manual remedy.

**Cause.** A controller talked only to its current pump, and skipped what another unrevoked pump had acknowledged.

**Fix.** A ledger in flash names the holder of each sequence number. Route adverts carry a tag of the pump's
boot. When the tag of a former pump changes, and after its own boot, the controller opens a second session,
names that pump's ranges and sends what it lacks.

**Cost.** Radio protocol 3 and flash record 14. Each restart of a pump costs a handshake and two queries or more
for each controller that has left it.

**The first fix stored every such reading as `unordered`,** as a later independent test showed. The former pump now
moves its position to a reading that provably follows its last ordered one. It opens no stream as unordered, because
that stream would stay so when the controller returns.

**It also trusted a restored disk.** An independent test of the fixes restored a controller from before a former
pump's revocation, and that pump got its readings again. No audit now starts until the current pump has answered in
the same boot. So after a controller's restart, a former pump's refill waits for the current pump.

**Other approaches.** Sending them to the current pump would need no second session, but the controller cannot
tell which of them a restored backup still has, so it would copy readings to a second pump.

**Test.** `tests/pump/holder_test.cpp`: `FormerBorrowerWithAnEmptyDiskGetsItsReadingsBack`,
`RolledBackPumpGetsTheReadingsOfAControllerThatHasLeft`, `FormerPumpThatDoesNotAnswerDelaysNoOther`;
`FormerPumpStoresItsRefillAndTheNextAssignmentInOrder`,
`RestoredControllerSendsNothingToAFormerPumpBeforeItsOwnAnswers`; `RandomHolderTest`.
