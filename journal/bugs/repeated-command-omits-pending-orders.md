# A repeated command omitted what its lost output had carried

**Found by** a tester.

**Symptom.** After `revoke 12 13` and `withdraw 12`, the output of a `move` was lost and the command repeated. The authority listed 13 as revoked, and the pump stored its readings.

**Cause.** Signing cleared the pending mark, and only a withdrawal set it again. A twin: a repeated `cancel-duty-key` without `--orders` omitted the ids that its first run had taken over.

**Fix.** The ledger records which commands have carried pending orders. `plan_orders()` makes those pending again for a revocation of one of their ids, for an unchanged table, and for a rotation or a delegation that directly follows one of its kind.

**Cost.** A repeated `rotate` looks like a new one, so consecutive rotations all carry those orders until another command is signed. A lost rotation or cancellation that is repeated only after another command still lacks them; `rotate --cumulative` has them.

**Tests.** `CommandTest.RepeatedCommandCarriesWhatItsLostOutputHad`, `CommandThatIsRepeatedAfterOthersCarriesWhatItsLostOutputHad` and `RepeatedCancellationTakesOverTheRecoveredIds`. `RandomCommandHeavyTest` now loses a quarter of the outputs, and withdraws parts of orders. `test_late_repetition_of_a_rotation_has_its_pending_ids` is a strict expected failure.
