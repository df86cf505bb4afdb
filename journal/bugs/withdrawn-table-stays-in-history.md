# A withdrawn replacement closed valves at a later order

**Found by** an independent test.

**Showed as** the valve of a controller that had been moved to pump 2 closing at an unrelated order, after `replace 2` and `withdraw 2`.

**Cause.** The withdrawal restored the table but not its history. Nodes skip the withdrawn version, and the history said that it had moved the controller.

**Fix.** The ledger keeps the history of each previous table, and a withdrawal restores it. Dropping the entries of the withdrawn version would be wrong: they overwrite those of real moves.

Two cases remained at first. A replacement that 0.4.0 has signed has no stored history, so the withdrawal now dates its entries to the last table that was not withdrawn, the latest
version that they can have had. And 8 withdrawals in a row exceeded the reach of a history, so withdrawn versions no longer count towards it.

**Cost.** `previous_histories` and `withdrawn_versions` in `authority.json`. Without a stored history, a controller that also lacks the last real table may close its valve needlessly.

**Test.** `CommandTest.WithdrawnReplacementsSuggestNoMissedMove`, and `WithdrawalKeepsTheHistoryOfEarlierMoves` against the wrong fix. `WithdrawalWithoutAStoredHistorySuggestsOnlyRealMoves` and `ManyWithdrawalsInARowSuggestNoMissedMove` cover the two cases.
