# A valve opened after its close was confirmed

**Found by** an independent test of the valves. The controller's inbox was full, and it held an open behind a
message. The pump restarted, and a close was confirmed. When a client read the inbox, the open ran, and the
pump showed `closed`.

**Cause.** A close that overtakes the stream cancelled only the opens of its own stream, and a restart starts
a new one.

**Fix.** It cancels every open with a lower id, until it is stored or the session ends. Two twins turned up in
the same code. Storing an earlier close replaced the later one and so lifted its bar. And a pump that had not
committed an acknowledgement named a close that was already stored, which ended a later opening.

**Cost.** None.

**Other approaches.** Ids of different pumps and disks are not comparable, so the bar cannot outlast a
session. It need not: no earlier segment opens in a new one.

**Test.** `tests/transport/valve_safety_test.cpp`: `ConfirmedCloseOverridesAnOpenOfAnEarlierStream`,
`EarlierCloseDoesNotLiftALaterOne`, `StoredCloseIsNotAppliedAgain`.
