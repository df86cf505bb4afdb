# An order that drops a standby left its close undelivered

**Found by** a tester, by reading the code.

**How it showed.** A standby held a close when an order moved it or listed other standbys. The controller then refused that close, which became `unknown`, and the valve stayed open.

**Cause.** The fail-safe covered such a standby's lost disk, but not its loss of the role.

**Fix.** The controller closes its valve if an order drops a standby that has answered it, and has not seen it leave.

**Cost.** Such an order, or the revocation of a standby, closes the open valves of that standby's guests.

**Test.** `FailoverTest.Valve*WhenAnOrderDrops*`. `ControllerRefusesTheCloseOfAPumpThatIsNoLongerItsStandby` required the valve to stay open at the order, and now opens it again before the refused close.
