# A loan that the controller missed dropped its close

**Found by** an independent test of the valves. A controller was cut off with an open valve and a queued
close. Its pump was lent and returned. The valve stayed open, and the close was never sent again.

**Cause.** The pump failed the close and relied on the move to close the valve. The controller saw only the
last table, which names its old pump.

**Fix.** A controller closes its valve and ends its session when a table's version is not the successor of the
last one that it held. A pump also queues a new close if one fails unconfirmed, or if the controller states an
opening that the last effective command does not explain.

**Cost.** A controller that misses a table closes its valve, unless [the order's history](skipped-table-closes-every-valve.md)
shows that it was not lent.

**Other approaches.** The first design had the pump repeat the close at the return. That misses a close that
the borrower accepted, which is the usual case while the owner is dead.

**Test.** `tests/transport/valve_safety_test.cpp`: `ControllerThatMissedAnAssignmentClosesItsValve`,
`MovesOfOtherControllersLeaveTheValveOpen`, `PumpClosesAValveThatItsDiskCannotExplain`.
