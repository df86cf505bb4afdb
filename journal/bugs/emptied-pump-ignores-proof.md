# An emptied pump ignored most proofs of its loss

**Found by** an independent check of recorded histories. In four of them a controller lost up to 4 acknowledged readings without a gap. 14 directed runs
did not repeat it, and two of the histories were taken for an interrupted audit. An independent test of the core later reproduced it.

**Cause.** In each history the pump was emptied, which its host cannot notice, and the controller came with an empty or restored disk. The gap then waits for
another controller to prove the pump's loss, and only a first contact with complete orphan coverage counted as proof. The final gaps showed that the other controllers
had been restored too, or carried an uncounted range from an earlier loss. The directed runs always had one intact controller.

**Fix.** Incomplete coverage now always means an earlier session with this pump, and is a proof. So is a refill of a message that the pump lacks.

**Wrong guess.** Every refill first counted as a new loss, so a refill that a restart had interrupted raised a gap. A controller now proves at most one loss a day.

**Test.** `tests/transport/uncounted_gap_test.cpp`: `RefillFromARestoredControllerProvesThatAnEmptyPumpHadADisk`,
`ControllerWithAnEarlierUncountedGapProvesThatAnEmptyPumpHadADisk`.
