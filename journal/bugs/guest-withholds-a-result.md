# A controller of another pump withheld a pump's result

**Found by** reading the code that decides when a pump has all its confirmations.

**Cause.** A pump awaited every controller that it had heard recently. One that had only prepared a session with it as a standby, or had been moved away, confirms to its owner alone.
So that pump signed no prompt result, and pinged the controller in vain.

**Fix.** A pump awaits only the controllers that report to it, as their owner or their standby. The answer still needs each of the others in some pump's table.

**Test.** `StateConfirmationTest.PumpDoesNotAwaitAControllerThatReportsElsewhere`.
