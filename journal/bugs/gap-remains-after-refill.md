# A gap remained after its readings had arrived

**Found by** an independent test of the fixes. During a refill a controller ran on an empty disk, and then on its
original one. The pump had all 600 readings, and its alarm said that it lacked 576.

**Cause.** A gap was never reduced, and the pump did not tell counted sequence numbers from stored ones.

**Fix.** It keeps the counted ones too. Each that arrives shrinks the controller's last gap, in the same commit.

**Cost.** One more set of ranges in a controller's row. `lost_messages_total` can fall. A controller's total is exact, but
with several gaps the wrong one may shrink.

**Test.** `tests/pump/holder_test.cpp`: `GapEndsWhenTheOriginalDiskCompletesTheRefill`;
`tests/pump_store/pump_store_contract_test.cpp`: `RecoveryShrinksTheLastGapOfItsSource`.
