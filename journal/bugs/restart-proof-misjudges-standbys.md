# The proof after a restart misjudged who had been a standby

**Found by** a tester who reviewed [the inquiry of the standbys](../run-proof.md#asking-the-standbys), on real processes. All but the second were regressions of it.

| How it showed | Cause | Test in `ProgramProofTest` |
| --- | --- | --- |
| A run reopened a valve that a standby had closed between two orders, while the owner was off. | The pump counted the tables that it adopted, in RAM, and had skipped one. | `StandbyOfASkippedTableEndsTheProof` |
| The same after one order, before the controller's first status | Unknown standbys passed as none. | `StandbyThatIsRemovedBeforeTheFirstStatusEndsTheProof` |
| A dead standby that was removed before the run left a restarted valve dry. | Its silence was dated at the boot. | `DeadStandbyThatIsRemovedBeforeTheRunDelaysNoOpen` |
| So did two earlier orders about another controller. | So was that doubt. | `TwoTablesBeforeTheRunKeepTheProof` |
| So did a standby's restart before the last status. | No status counted during the first boot that the pump had heard. | `StatusInTheFirstBootCoversAnEarlierRestartOfAStandby` |

Reading found a twin: a standby that one order adds and the next revokes (`StandbyThatIsAddedAndRevokedEndsTheProof`).

**Fix and cost:** [one rule for all of them](../run-proof.md#which-pumps-may-have-been-a-standby). `ProgramFaultTest` had no order that changes the standbys, and now has a set of seeds with them, in which the owner skips tables. The old code fails P4 on seed 1.
