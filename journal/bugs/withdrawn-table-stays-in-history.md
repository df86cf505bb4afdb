# A withdrawn replacement closed valves at a later order

**Found by** an independent test.

**Showed as** the valve of a controller that had been moved to pump 2 closing at an unrelated order, after `replace 2` and `withdraw 2`.

**Cause.** The withdrawal restored the table but not its history. Nodes skip the withdrawn version, and the history said that it had moved the controller.

**Fix.** The ledger keeps the history of each previous table, and a withdrawal restores it. Dropping the entries of the withdrawn version would be wrong: they overwrite those of real moves.

**Cost.** `previous_histories` in `authority.json`. A replacement that 0.4.0 has signed has none, and behaves as before. So do 8 withdrawals in a row, which exceed the reach of a history.

**Test.** `CommandTest.WithdrawnReplacementsSuggestNoMissedMove`, and `WithdrawalKeepsTheHistoryOfEarlierMoves` against the wrong fix.
