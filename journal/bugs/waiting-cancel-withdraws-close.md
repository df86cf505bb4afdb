# A waiting cancel withdrew a later close

**Found by** an independent test of the fix for [a paused broker](paused-broker-hides-wait.md). A cancel waited in the broker
while a close and a short open were queued for an open valve. It withdrew both, and the valve stayed open for 24 hours.

**Cause.** A cancel runs if the last open may have preceded it, and it then withdrew every unsent command.

**Fix.** If a close may be later than such a cancel and the valve has a queued command, the cancel's commit includes a new close.
Refusing the cancel instead could leave an earlier open in force.

**Test.** `tests/blackbox/station/test_delayed_commands.py`: `test_cancel_that_may_precede_a_close_withdraws_only_the_open`.
