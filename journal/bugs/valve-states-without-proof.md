# The pump reported `expired`, `cancelled` and `closed` without proof

**Found by** an independent test of the valves, and an independent check of recorded histories. An open that
had run was `expired` after the controller's disk was replaced, and `cancelled` after a restore of the pump.
After a loan, an open valve was `closed`.

**Cause.** The pump trusted the judgement of a disk that had not seen the first transmission, took a missing
controller record as proof that nothing was sent, and derived the position from its own commands alone.

**Fix.** When a controller's disk id changes or its boot count does not rise, the opens that may have
arrived are withdrawn and marked uncertain, which turns an outcome without effect into `unknown`. Every
command in a restored backup counts as sent. The position is `unknown` without a record, and from a restore, a
move or a missed table until the next contact.

**Cost.** A controller that was never heard shows as `unknown`, where two tests
expected `closed`. An open that was sent to a controller whose disk is then replaced no longer runs.

**Other approaches.** Doubting every restart of the controller would need no disk id and would cover a
rolled-back disk image, which still looks like a restart. But each open for a controller that is off would
then end as `unknown` instead of `expired`. The boot count alone was tried first: the seeded test found an
empty disk that booted twice before its first contact. It also found that a handshake which ended just after a
move created a record without the doubt.

**Test.** `tests/pump/valve_state_test.cpp`, `tests/core/valve/valve_fault_test.cpp` and
`tests/blackbox/daemon/test_valve_states.py`.
