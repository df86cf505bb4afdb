# A step back of the pump's clock hid `overdue`

**Found by** an independent test of the clients. After a step of one hour, an unconfirmed close was not overdue after 150 s.

**Cause.** `overdue` compares stored wall times, because the station computes it from the database and it must outlast a restart.

**Fix.** A wait that seems to start over 10 s in the future has an unknown length, and counts as overdue. So does an opening whose silent controller was last heard in the future.

**Cost.** `overdue` can come early after such a step. Once the clock has passed the start of the wait again, it is off until the clock has passed the end.

**Test.** `StepBackOfTheWallClockDoesNotHideOverdue`.
