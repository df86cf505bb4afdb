# A cancel ran again, or took effect although it failed

**Found by** independent tests of the connectors and of the disks. A retried cancel withdrew a later close. On
a low disk, a cancel answered `storage_failure`, and the open was cancelled all the same.

**Cause.** `valve_cancel` took no request id, and changed the queue in memory before the commit.

**Fix.** The cancelled rows and the request id are committed like new commands. The queue changes afterwards.

**Cost.** A row for each cancel with an id.

**Test.** `tests/pump/valve_state_test.cpp`: `CancelThatCannotBeStoredHasNoEffect`;
`tests/blackbox/daemon/test_valve_states.py`: `test_retried_cancel_has_no_effect_across_a_restart`.
