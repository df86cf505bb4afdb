# A borrower's commands stayed queued after the loan

**Found by** the seeded valve fault test, and the simulator's random moves.

**Cause.** The pump looked for a return only while it had no record of the controller. But an audit session, a session whose
report was lost and a handshake that ended just after the order each leave a record. A pump that had missed the loan
also forgot that at a restart.

**Fix.** The pump looks for a return until it knows the pump in the controller's identity, and applies the moves when it learns
that. Only a request carries a close before then, so no command is `stored` without it. After a start, each controller with a queued command may have been borrowed.

**Tests.** `ValveFaultTest`, and `TemporaryPumpThatMissedTheAssignmentFailsItsCommandsAfterARestart`.

**Second round.** An independent test of the core found three more wrong inferences about a controller that a pump has never heard:

- Only the lender's summary counted, so commands stayed queued if the lender was replaced or lent on. The pump that it now resolves to counts.
- The end of a single move failed commands although the controller's whole pump was still lent. That inference now needs a pump that borrows nothing.
- A former pump listed a controller that had only audited it as confirmed, and its own pump took that for a move. It now lists it as unconfirmed.

The first fix assumed a missed loan after every start. That would have failed a command that waits for a new identity file, so the pump stores the fact instead.

**Cost.** While a pump borrows anything, commands for a returned controller that it has never heard fail only once another pump reports it.

A chain of moves that led a pump's own controller back to it counted as a loan too. Only a direct entry does now (`EndOfAChainOfMovesKeepsCommandsForAnOwnController`).

**Third round.** A pump that had never heard one of its own controllers refused its commands after `move ID --to` that pump and `move ID --back`, and its
first table cancelled that controller's opens. It now takes the identity's pump from `sites.json` if that names itself (`test_listed_pumps.py`).
Without the list, the two orders looked exactly like a loan and its return. Having the authority
omit the entry was rejected, because `--back` would then fail (`EndOfAMoveToTheOwnPumpKeepsItsCommands`, `FirstTableOfAnEmptyPumpKeepsOpensForControllersThatNeverMoved`).
So was waiting for another pump's summary, which never lists a controller that is not installed. The authority now leaves the removal of such an entry out of the
table's history, since it undoes no move, and the pump then forgets the supposed loan (`EndOfAMoveToTheOwnPumpKeepsItsCommandsWithoutASiteList`). If the roster has
ever changed the controller's pump, the authority cannot know its identity either, and the removal counts as a return until the first contact.

An independent test of the core found that a missed loan was recorded only if a command was already queued, so a later one stayed queued. It is now always
recorded (`TemporaryPumpThatMissedTheAssignmentFailsACommandThatFollowsTheReturn`). Such a pump also fails a command that waits for a new identity file.

**Tests.** `TemporaryPumpFailsItsCommandsWhenTheAssignmentPassesToAnotherPump`, `EndOfASingleMoveKeepsCommandsForAControllerWhosePumpIsReassigned` and
`InventoryOfAFormerPumpFailsNoCommandOfTheCurrentOne`.

**Fourth round.** A test of the third round's fix found that an authority from 0.2.0 has no record of earlier roster changes, and so took a real return for
a redundant one. The borrower showed `opening`, and the open did not run. The authority now records each controller that it issues, and calls
no entry of any other redundant (`tests/blackbox/released/test_upgraded_authority.py`). For a controller from before the upgrade, the end of a move to its own pump
therefore counts as a return, if that pump has neither heard it nor a site list.
