# The harness's checks hid lost readings

**Found by** an independent review of the checks.

**Cause.** `pump_refill` exempted every pump that had lost a controller to another, and all but 256 messages. `no_loss`
exempted any message before a disk loss, and any command before a move. Random scenarios moved controllers only after their faults.

**Fix.** Each check exempts only what a fault between the send and the loss explains, and `pump_refill` follows the
sender's disk. `--random SEED --moves` moves controllers during partitions and lost disks.

**What the scenarios found.** A borrower that missed a loan and restarted kept a command queued for ever. A former pump's
audit made a pump refuse commands for its own controller. Both are fixed in the pump's tracking of loans.

**Wrong guesses.** Four failures were the checks' own: a deadline that ignored a partition without the order, a refusal by a
pump without it, a reading that a snapshot 1 ms after its offer did not hold, and an acknowledgement from another pump
as proof of order.

**Campaigns.** Seeds 9,100,000 to 9,104,999 passed, and of 9,200,000 to 9,204,999 all but 9,201,761. There the revoked pump was the only crossing, so a controller
could not reach the successor. `pump_refill` takes a later reading from before the revocation for the end of the refill, and still reports that seed.

**Test.** `tests/harness/check/message_checks_test.cpp` and `assignment_checks_test.cpp`; twelve seeds in `tests/blackbox/harness/test_sim.py`.
